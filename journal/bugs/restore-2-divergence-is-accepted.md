# A restore to diverged weights ended the pause

**Found by** an independent test of the operator's tools.

**How it showed.** Training continued from the diverged weights, whose loss became the reference.

**Cause.** A restore is a rollback, and every rollback ends a pause for divergence.

**Fix.** Unless the restored step precedes the rise or the operator chose it, the restored run is paused, and the command says why.

**Cost.** One `admin resume`.

**Test.** `tests/ledger/test_restored_weights.py`.
