# After a restore, an update refuses a valid `decay_start_step`

**Found by** an independent test of the fixes for restores.

**How it showed.** A restore moved the file's `total_steps = 100` to step 112. An update of `decay_start_step` to 110 was refused.

**Cause.** The file is validated alone, with its unchanged `total_steps`.

**Fix.** `admin update` validates the edited step numbers together with the run's, as `status` shows them. Its errors name those numbers too, instead of the log's step counts.

**Cost.** None.

**Test.** The tests of a restore in `tests/cli/test_update_of_unchanged_inputs.py`.
