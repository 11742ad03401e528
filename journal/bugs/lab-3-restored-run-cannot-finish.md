# A restored run without enough workers could not be finished

**Found by** an independent test of the operator's tools.

**How it showed.** `finish`, `finish --force` and `rollback --cancel` were all refused, and 866 credits stayed pending.

**Cause.** A finish waits for a rollback or its cancellation, and the rollback of a restore cannot be cancelled.

**Fix.** `admin finish --force` ends a restored run before its first step, and a plain finish names that option. A restore leaves no open audit, so this voids nothing.

**Later fault of the fix.** An independent test found that `ledger export --since DATE` then omitted a compensation: without a new step, it had the date of the lost lab's last step.
A date after that step is now refused if the restored lab made anything payable, and the message gives the steps. That also covers a restore during the settlement.

**Cost.** Such a run has no weights after those of the backup.

**Test.** `test_restored_run_without_workers_is_settled_by_a_forced_finish` in `tests/ledger/test_restored_payouts.py`.
