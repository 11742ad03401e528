# An outage of the lab at a finish skipped the checks of the last updates

**Found by** an independent test of the fix for a failover at a finish.

**How it showed.** The lab reached no worker when training ended. None of six nodes was checked, and 167 forged hops became final.

**Cause.** A supervisor opened those checks only for its members, and then settled at once. A first fix waited `heartbeat_timeout_s` + 5 s, which a longer outage outlasted.

**Fix.** Like every deadline, that wait runs only while most workers are connected. Those that have left or are excluded count as connected. On real processes, with an outage until 40 s after the end of training,
all six nodes were checked and the forger was flagged.

**Later repair.** A restart [forgot the drained workers](audit-1-restart-forgets-drained-workers.md).

**What remains.** While most of the swarm is connected, unreachable workers count as departed, even a whole stage, and their last updates are not checked. Waiting for them would block every finish after a stage's crash.
`tests/known_bugs/test_unserved_checks.py` has this expected failure.

**Cost.** The finish waits, and says why, if most workers have crashed. It ends when they return or with `--force`, which voids nothing for these checks.
[No timeout can be right](K38-finish-waits-without-end.md).

**Test.** `tests/testbed/test_last_update_cases.py`.
