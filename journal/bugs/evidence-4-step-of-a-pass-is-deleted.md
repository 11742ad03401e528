# A worker could delete a step before a pass on it was checked (not reproduced)

**Found by** an independent test of the core, which read the code: with `snapshot_steps` up to 3 or `max_staleness` from 7, a check can open after the step's snapshot is obsolete.

**Result.** Since [each pass is synced](K11-feigned-crash.md), its evidence pins its step for as long as a check can open. No step was missing in simulations with `snapshot_steps` of 1 and 2, `max_staleness` of 3 and 7, and steps of 0.5 and 2 s.

**Test.** `test_worker_keeps_the_step_of_each_pass_that_can_be_checked` in `tests/testbed/test_pass_evidence_cases.py`.
