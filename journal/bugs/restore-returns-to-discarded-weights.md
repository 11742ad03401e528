# A second restore returned to weights that the first had discarded

**Found by** an independent test of the operator's tools, as a lead from reading.

**How it showed.** After a restore of step 5, a backup of step 6 of the first lab was restored without a question.

**Cause.** A restore's rollback did not count as one.

**Fix.** The command cannot tell whether the first restore rejected the newer backup or only lacked it, so it needs `--yes`. It finds the first restore in the log or in its record.

**Cost.** Format: a field in the record of a restore. An older record lacks it, so only the log shows that restore.

**Test.** `test_weights_that_a_restore_discarded_need_confirmation_once` in `tests/ledger/test_restored_weights.py`.
