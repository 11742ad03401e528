# A file that lacked a part counted as whole

**Found by** the design review, and confirmed by an independent test of the limits (limits-2).

**How it showed.** One later part of the latest snapshot vanished from the lab's bucket, or from a backup's. The backup and the restore exited 0, and the restored step
could not be exported. Small models have files of one part, which hid it.

**Cause.** `list_files`, `list_file_keys` and `confirm_file` looked only for part 0. The search for a step's base therefore chose that snapshot, and never the earlier
one.

**Fix.** `select_whole_files` is the one test of existence. The listed parts must be consecutive, and the last must be shorter than a full part, or else agree with the
count in part 0. The step then comes from the earlier snapshot and its updates, or the command refuses.

**Attempts and wrong guesses.** Reading the count from every part 0 would transfer 8 MiB for each file, or 80 GB for `admin steps` on 10,000 files (projected). A test for
gaps alone misses a lost last part. A marker object with the count would not cover the files that 0.6.0 stored.

**Cost.** One request for the size of each file, through the new `Store.get_byte_count`. No stored format changes.

**Test.** `tests/store/test_whole_files.py`, and `test_backup_that_exits_0_restores_despite_any_one_fault` in `tests/cli/test_backup_faults.py`.
