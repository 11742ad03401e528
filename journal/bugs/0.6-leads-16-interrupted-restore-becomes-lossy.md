# leads-16: a restore that was killed just before its end could only be repeated with a loss

**Found by** an independent test of the leads of other reports.

**How it showed.** The repetition said that the run had been restored to a directory that never existed.

**Cause.** The `Successor` is put before the output is renamed.

**Fix.** The repetition finds the whole lab in its staging directory, which proves that it never ran, and records that generation as abandoned. A restore that fails records that itself.

**Tried first.** The report suggested putting the `Successor` after the rename. A kill between them would leave a usable lab of which no store knows, which is operator-9.

**Cost.** None.

**Test.** `test_restore_that_is_killed_before_its_rename_is_repeated_without_loss` in `tests/cli/test_restore_proof.py`.

**What remains.** After a kill in that window, a repetition with another output directory is lossy.
