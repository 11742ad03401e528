# A restore ended a run with the backup's older weights

**Found by** an independent test of the operator's tools, as a lead from reading.

**How it showed.** After `admin finish`, or within one step of `total_steps`, the rollback of the restore became the last step, without a question.

**Cause.** The restore assumed that training would follow.

**Fix.** If its first step would end the run, it uses the latest weights from the old referees' directories. Older ones need `--yes`.

**Cost.** None.

**Test.** `test_restore_that_ends_training_uses_the_latest_weights_or_needs_confirmation` in `tests/ledger/test_restored_weights.py`.
