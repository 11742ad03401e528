# A restore undid a learning rate that was raised after the backup

**Found by** an independent test of the core, as a lead from reading.

**How it showed.** The rate returned from 0.038 to 0.019, and the output did not say so.

**Cause.** Every rollback returns a raised rate, including a restore's.

**Fix.** The restore logs the current rate again. Only one whose weights precede a logged divergence returns the rate, and prints that. Reading only the current pause failed, since a first restore clears it.

**Cost.** None.

**Test.** `test_restore_keeps_a_raised_learning_rate_unless_it_ends_a_divergence` in `tests/ledger/test_restored_weights.py`.
