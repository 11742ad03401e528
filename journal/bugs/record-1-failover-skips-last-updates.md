# A supervisor that started after the end of training checked no last updates

**Found by** an independent test on real processes.

**How it showed.** A supervisor was killed just before `admin finish`. No node of its stage was checked, and 65 forged hops became final.

**Cause.** Only the entry that ends training opened those checks. A later supervisor reported its stage as settled.

**Fix.** While its stage has pending credit, a new supervisor does not settle for `heartbeat_timeout_s` + 5 s. It checks each last update that a node names in that time.
A supervisor that has lost all its members when training ends waits as long. A node that connects later, also after a longer outage, counts as one that [left first](K22-last-forgeries-become-final.md).

**Cost.** A finish just after a failover takes up to that much longer.

**Test.** `test_latest_updates_are_checked_if_their_supervisor_is_down_when_training_ends` in `tests/testbed/test_last_update_cases.py`.
