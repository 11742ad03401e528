# A full disk lost the traffic count, and froze `volunteer status`

**Found by** an independent test of the volunteer's caps.

**How it showed.** After 45 s on a full disk and a restart, the month's count was 17 B instead of 4.4 MB. Meanwhile `status` printed an old `working`.

**Cause.** Both files were replaced by new ones, and the error was ignored.

**Fix.** If the replacement fails, the file is overwritten in the block that it has. `status` says when a running worker's state is over 30 s old, which covers a copy-on-write file system, where that write fails too.

**Cost.** That write is not atomic, so a power cut during it can damage the count, which `join` then reports.

**Test.** `tests/volunteer/test_full_disk_state.py`.
