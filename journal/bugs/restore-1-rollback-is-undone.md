# A restore undid a rollback

**Found by** an independent test of the operator's tools, as a lead from reading.

**How it showed.** After a backup at step 5 and a rollback to step 2, the restored lab continued from the weights of step 5, without a word. That held for a saved rollback too, so forged work could return.

**Cause.** The restore always requested the backup's step, and a backup had only the latest weights. For the same reason, a restored lab could not be backed up before its first step.

**Fix.** The restore follows the operator's rollbacks in the log, and takes their target from the backup or any surviving directory. Without a copy, it refuses unless `--yes` is given. A backup includes the target of an unsaved rollback.

**Cost.** One more step in a backup during a rollback, and a replay of the log up to that step.

**Test.** `tests/ledger/test_restored_weights.py`. On real processes, the restored step's export equalled that of the rollback's target.
