# A cancelled rollback kept its lower learning rate

**Found by** an independent test of the operator's tools.

**How it showed.** After `admin rollback --cancel`, or a second rollback, training continued at the rate of the first target.

**Cause.** `RollbackRequested` set the rate, and nothing undid that.

**Fix.** The state remembers the replaced rate until the rollback is saved or the operator sets another. `RollbackRequested.is_revertible` marks the
rule, so stored logs replay as before.

**Cost.** Format: one field.

**Test.** The first two tests in `tests/runlog/test_settings_replay.py`.
