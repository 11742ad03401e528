# `total_seconds = inf` made every backup unrestorable

**Found by** an independent test of the manual.

**How it showed.** `admin update` accepted the value, and `admin restore` then failed on `null` in the new `run.json`.

**Cause.** JSON has no infinity, and the restore wrote the run's current settings into that file.

**Fix.** A run file may not contain a value that is not finite. A restore writes the settings that the run was created with, and the log supplies the
changes, so such backups restore.

**Cost.** None.

**Test.** `test_infinite_value_is_refused_in_a_file_and_restored_from_a_log` in `tests/ledger/test_restore_inputs.py`.
