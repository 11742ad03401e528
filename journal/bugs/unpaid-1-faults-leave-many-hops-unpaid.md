# A leader's pause and two restarts can leave many hops unpaid

**Found by** the measurement of the cost of 0.5.0.

**How it showed.** Three runs at edf4932f left 16.4, 19.2 and 4.1% of the honest hops unpaid. Three at b1fa370e left 2.4 to 4.0%.

**Cause.** A flag dropped the backlog of the leader's pause. The wait for repeated passes counted from the scheduled cutoff, which had passed, so the valid hops became stale. The restarts played no part.

**Fix.** [The wait counts from the flag](../late-flags.md), and grows with the valid hops that would expire.

**Test.** `test_wait_for_repeated_passes_*` in `tests/coordinator/test_flag_during_round.py`, and `scenarios/demo_faults.toml`.
