# After a restore, a run continued beyond `total_steps`

**Found by** an independent test of the operator's tools.

**How it showed.** An update set `total_steps = 55` at step 48. Step 59 was saved, and `status` said "27.3% of 55 steps".

**Cause.** The schedule omits the numbers that a restore skips, but `admin update` and `status` passed its values unconverted.

**Fix.** `admin update` converts an edited `total_steps` or `decay_start_step` to a count, and `status` converts back. The entry also has the file's values, so an unedited file never shortens the run. Stored entries keep their effect.

**Cost.** One field in `SettingsChanged`.

**Test.** `test_only_an_edited_total_steps_is_a_step_number_after_a_restore` in `tests/cli/test_update_of_unchanged_inputs.py`.
