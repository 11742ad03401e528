# manual-4: two exports into one directory mixed their steps

**Found by.** An independent test that followed the manual.

**How it showed.** Both commands exited 0, and the directory held stage 0 of step 3 and stage 1 of step 1.

**Cause.** `export_model` took no lock, and wrote each shard under its final name.

**Fix.** Files are written to the locked subdirectory `.unfinished-export`, synced, and then moved, `config.json` last.
A second export is refused while the first runs, and the next export discards the files of one that was killed.

**Rejected or failed.** A temporary sibling directory: it is on another file system when the output is a mount point.

**Cost.** One fsync for each file; not measured.

**Test.** `tests/model/test_export.py`: `test_export_into_the_directory_of_a_running_export_is_refused` and
`test_files_of_a_killed_export_are_discarded`.
