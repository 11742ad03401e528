# A round waited for its timeout long after a cut had healed (scale-3)

**Found by** an independent test of wide stages.

**How it showed.** With 5 of 12 replicas cut off for 32 s, the round ended 62 s after the healing. At full size it ended up to 88 s after it.

**Cause.** A sender tried each message twice, and then gave the peer up. Aggregators and replicas that lacked a quorum waited for messages that nobody was sending any more.

**Fix.** A contribution or publication is repeated every second until it is delivered, its peer has left the round, the step is saved, or the round's timeout has passed. It holds no part of the window between attempts.
The report's script then saves 4 s after the healing (one run).

**Not done.** The report also suggested that replicas fetch missing tiles as soon as the expected time has passed. On links that are merely slow, that would send most tiles twice. Repeated publications end the same wait.

**Cost.** Up to one dial a second to each unreachable peer during a round.

**Tests.** `tests/testbed/test_round_waits.py::test_round_ends_soon_after_a_cut_of_many_contributors_has_healed`: 54 and 55 simulated seconds without the fix, against a bound of 20.
One case of `test_transfer_survives_one_failed_dial_and_a_refused_tile` asserted the giving up; it now expects the delivery, and a new test checks when the retries end.

**What remains.** While over 40% of a round's contributors are cut off, the round waits for the healing or its timeout.
