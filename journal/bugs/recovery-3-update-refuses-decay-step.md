# After a restore, an update refuses a valid `decay_start_step` (open)

**Found by** an independent test of the fixes for restores.

**How it showed.** A restore moved the file's `total_steps = 100` to step 112. An update of `decay_start_step` to 110 was refused.

**Cause.** The file is validated alone, with its unchanged `total_steps`.

**Fix.** None was attempted. Omitting `total_steps` from the file, or setting it to the step that `status` shows, avoids the error.

**Cost.** None.

**Test.** `tests/known_bugs/test_update_after_restore.py` is an expected failure.
