# A rollback to a rollback's step kept a raised rate

**Found by** an independent test of the operator's tools.

**How it showed.** After a rollback saved step 17 and the rate was raised again, `admin rollback --step 17` left the raised rate.

**Cause.** `get_base_rate` gave step 17 the rate that was in force before that rollback.

**Fix.** The rate is that of the step that computed the weights, behind `RollbackRequested.is_revertible`.

**Cost.** None.

**Test.** `test_rollback_to_the_step_of_a_rollback_returns_to_the_rate_of_its_weights` in `tests/runlog/test_settings_replay.py`.
