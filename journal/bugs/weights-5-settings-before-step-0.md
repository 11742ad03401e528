# Workers missed the settings that step 0 applied

**Found by** an independent test of the weights.

**How it showed.** After an `admin update` before step 0, all six honest workers were flagged, or no further step was saved.

**Cause.** Workers fetched new settings when `settings_step` rose, and it is 0 both without a change and after one at step 0.

**Fix.** `StageView.settings_count` counts the applied changes. The log's entries keep their effect.

**Cost.** One field on the wire.

**Test.** `test_workers_that_registered_before_step_0_get_the_settings_of_that_step` in `tests/testbed/test_honest_pay_cases.py`.
