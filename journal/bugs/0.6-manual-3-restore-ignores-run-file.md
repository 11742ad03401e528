# manual-3: a lossy restore undid `admin update` without a word

**Found by** an independent test of the manual.

**How it showed.** `run.toml` had `total_tokens = 90000000`, and the new lab 40,000,000. A withdrawn dataset was trained on again.

**Cause.** The restore discarded the file's changeable keys and its mix.

**Fix.** The confirmation and the report list each key, the mix and each lab setting that differs, with the command that applies them.

**Tried first.** Applying the file was rejected: the restore cannot tell whether the file or the log is the later one, and an old file would silently undo updates as well.

**Cost.** None.

**Test.** `test_restore_names_the_settings_of_the_run_file_that_the_log_lacks` in `tests/cli/test_restore_proof.py`.
