# After an interrupted backup, `check` and `export` failed on the previous one

**Found by** an independent test of the operator's tools (operator-5).

**How it showed.** A backup was killed while it copied the log. `check`, `export` and `admin steps` then said "the store lacks entry 53 of the log, but has later ones".

**Cause.** Entries are copied concurrently, so a kill leaves gaps after the manifest. Only the restore stopped at the manifest.

**Fix.** Every command reads a backup exactly up to its manifest, as does a backup of that backup. A backup that lacks its last entries, which used to read as an earlier
one, is an error.

**Cost.** One listing.

**Test.** `test_commands_read_the_backup_before_an_interrupted_one` and `test_backup_without_its_last_entry_is_not_read_as_an_earlier_one` in
`tests/cli/test_backup_faults.py`.
