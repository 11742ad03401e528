# A restored lab moved no spare replica

**Found by** an independent test of the operator's tools.

**How it showed.** With four new workers in one stage and two in the other, nothing moved or was saved in 100 s.

**Cause.** Nobody had the log's last step, so every replica was `syncing`, and those never move.

**Fix.** During a rollback, which needs no earlier step, placement treats them as working.

**Cost.** None.

**Test.** `tests/ledger/test_restored_weights.py`.
