# A restore reverted a healthy learning rate

**Found by** an independent test of the fix of target-2, once.

**How it showed.** After a divergence was rolled back, the operator set 0.002. A restore returned to 0.001, and said so.

**Cause.** Any divergence after the restored step returned the rate.

**Fix.** A divergence does not count once a rollback and then another rate follow it in the log. A cancelled rollback does not count, nor does the rate that a restore repeats.

**Cost.** None.

**Test.** `test_restores_keep_a_rate_that_was_set_after_the_rollback_of_a_divergence` in `tests/ledger/test_restored_weights.py`.
