# Submitted hops counted as neither saved nor refused

**Found by** an independent test of the core.

**How it showed.** After a finish during a pause, a worker's saved and refused hops added up to fewer than it had submitted. Its credit was right.

**Cause.** Only a step's record counted refusals, and no step follows the end of training.

**Fix, in part.** Each `AuditsRecorded` after the end has the hops that the stage's members had submitted, which the ledger counts as refused with the reason `training_ended`.
A supervisor also keeps the headers of a session that has ended. Unless the worker submits them again, the first step at which all are stale refuses them.

**What remains.** If the supervisor is replaced meanwhile and the worker does not submit them again, no running process knows those hops. Counting them would need a log entry for each submission.

**Cost.** `AuditsRecorded` and `StageRecord` each have a new field. Stored entries lack them, so their periods are unchanged. `refused` rises under churn, since it now includes these hops.

**Test.** `test_each_submitted_hop_*` in `tests/testbed/test_drain_cases.py`. The rest is in `tests/known_bugs/test_honest_pay.py`.
