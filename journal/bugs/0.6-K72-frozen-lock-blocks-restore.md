# K72: a frozen coordinator's lock blocks a restore

**Found by** the test of a restore under load. **Not fixed.**

**How it shows.** A coordinator on the restore's machine is frozen inside a transaction of its store's index. If no majority of directories remains, the restore refuses, and says to kill that process. Nothing is lost.

**Cause.** A coordinator looks for a marker in its index, and SQLite has one writer.

| Option | Why it was rejected |
|---|---|
| Write only the marker's file | The coordinator lists from its index, so it would wake and save on |
| Replace the index | The frozen process keeps the old file open, with the same result |
| A directory of unindexed keys that every listing merges | Peers copy only indexed changes, so a refilled disk would lose the fence, the `Successor` and the hiding entry. Adopting those keys adds a second write path to every store operation |
| Kill the process | The command would end a process that it cannot prove to be this lab's, without the operator's word |

**Test.** `test_restore_fences_a_directory_that_a_frozen_process_locks` in `tests/known_bugs/test_restore_limits.py`.
