# A restore reverts a healthy learning rate

**Found by** an independent test of the fix of target-2, once.

**How it showed.** After a divergence was rolled back, the operator set 0.002. A restore returned to 0.001, and said so.

**Cause.** Any divergence after the restored step returns the rate.

**Fix.** None was tried.

**Cost.** None.

**Test.** An expected failure in `tests/known_bugs/test_restore_with_log.py`.
