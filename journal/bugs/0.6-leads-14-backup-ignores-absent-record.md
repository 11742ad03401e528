# A backup from a bucket that lacked a stage record exited 0 without a warning

**Found by** a test of the leads of other reports (leads-14).

**How it showed.** The bucket lost a record from after the previous backup. The next backup reported success, and its destination could no longer be restored.

**Cause.** The backup copied what the source listed, and never asked what the log names.

**Fix.** `verify_store` derives the required keys from the log, so an absent record is treated like [a damaged one](0.6-operator-1-backup-without-a-record.md). A retained
step that neither store has is named in a warning.

**Cost.** [The design of the verification](../backup-verification.md) has the times.

**Test.** `test_backup_that_exits_0_restores_despite_any_one_fault` in `tests/cli/test_backup_faults.py`, with the fault `delete`.
