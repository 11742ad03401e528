# A rollback to an older step failed, and kept the leader busy for minutes (limits-1)

**Found by** an independent test of the system's limits.

**How it showed.** With 24 stages and a target 191 steps after its snapshot, `admin rollback` gave up after 63 s, and the entry was not logged after 267 s.

**Cause.** The leader tested the store with one listing and one decoded stage record for each step and stage. That took longer than the client's attempt, and each repetition started another test.

**Fix.** Each stage is listed once, from the snapshot that the log retains for the step. Records are read only for steps that have several files. Repeated requests await the running test. The reproduction's rollback is now logged within 7 s, on one core.

**Cost.** The test still makes one small request for each file between the snapshot and the step.

**Test.** `test_repetitions_of_a_slow_rollback_share_one_scan_of_the_store` in `tests/testbed/test_store_repair.py`.
