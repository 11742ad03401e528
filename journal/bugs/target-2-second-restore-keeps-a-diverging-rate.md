# A second restore kept the rate that caused a divergence

**Found by** an independent test of the fix for a restore's learning rate, which caused it.

**How it showed.** After a restore of diverged weights, a restore of earlier ones kept the raised rate. The loss rose from 2.4 to 9.9 in four steps.

**Cause.** The rule read the state's pause for divergence, which the first restore had cleared.

**Fix.** It searches the log for a divergence after the restored step.

**Cost.** Such a restore reads the log once more.

**Test.** `test_rate_of_a_divergence_returns_in_a_second_restore` in `tests/ledger/test_restored_weights.py`.
