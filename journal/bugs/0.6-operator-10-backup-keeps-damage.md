# A repeated backup never noticed damage in its destination

**Found by** an independent test of the operator's tools (operator-10), and the design review.

**How it showed.** One bit flipped in an old log entry of a backup. Two later backups exited 0, and the restore failed. A truncated snapshot passed likewise.

**Cause.** A key in the destination's listing counted as copied, and nothing read it again.

**Fix.** Each backup reads the destination's whole log with its records, the files of the latest step, and a sixteenth of the other objects, or all of them up to 1,024.
It copies again what is lost. A damaged manifest is replaced, since its key has all that a backup needs.

**Cost.** A repeated backup now reads the log. [The design of the verification](../backup-verification.md) has the times and the alternatives.

**Test.** `test_backup_that_exits_0_restores_despite_any_one_fault` in `tests/cli/test_backup_faults.py`, and `test_consecutive_backups_verify_every_old_object`.

**What remains.** In a large backup, damage to an older step can stay unnoticed for up to 16 repetitions. The restore then names that step.
