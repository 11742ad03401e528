# A lab that was restored during the settlement lacked the last step

**Found by** an independent test of the operator's tools.

**How it showed.** `admin finish` waited for a copy of that step, which the old referee's directory had. After `--force`, `export` and `admin backup` failed.

**Cause.** After the end of training, a restore copied only the backup's step, although it logs no rollback to it.

**Fix.** It copies the last step. If no directory has that, it copies the backup's, and says what then works.

**Cost.** None.

**Test.** `test_restore_during_the_settlement_copies_the_last_step` in `tests/ledger/test_restored_weights.py`.
What remains is an expected failure in `tests/known_bugs/test_restore_without_copies.py`.
