# A restore made a diverged loss the reference

**Found by** an independent test of the operator's tools, as a lead from reading.

**How it showed.** With up to two elevated losses in the log, the restored run never paused.

**Cause.** Every rollback started a new baseline, including a restore's.

**Fix.** A restore keeps the baseline, unless its weights precede the best loss, the run is paused for divergence, or the operator has requested a rollback to those weights.

**Cost.** Format: `RollbackRequested.keeps_baseline`. The alert can name a step that only an earlier backup has.

**Test.** `test_divergence_that_begins_before_a_restore_pauses_the_restored_run` in `tests/ledger/test_restored_weights.py`.
