# Submitted hops counted as neither saved nor refused

**Found by** an independent test of the core.

**How it showed.** After a finish during a pause, a worker's saved and refused hops added up to fewer than it had submitted. Its credit was right.

**Cause.** Only a step's record counted refusals, and no step follows the end of training.

**Fix, in part.** Each `AuditsRecorded` after the end has the hops that the stage's members had submitted, which the ledger counts as refused with the reason `training_ended`.

**What remains.** The hops of a session that has ended are not counted. Its worker may return and submit them again, so the supervisor cannot refuse them then, and it does not keep them. That was not attempted.

**Cost.** `AuditsRecorded` has a new field. Stored entries lack it, so their periods are unchanged.

**Test.** `test_each_submitted_hop_is_saved_or_refused_after_a_finish_during_a_pause` in `tests/testbed/test_drain_cases.py`. The rest is in `tests/known_bugs/test_honest_pay.py`.
