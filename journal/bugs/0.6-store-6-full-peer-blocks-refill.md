# An empty store could not refill from a full peer (store-6)

**Found by** an independent test of the store.

**How it showed.** With one full disk and one emptied one, saving stopped, although both could be read.

**Cause.** The peer had to write the reset of its cursor before it listed a change.

**Fix.** A directory keeps its cursors in memory, and answers even if that write fails.

**Cost.** If the full peer restarts, its old cursor returns, and the refilled node catches up with both peers once more.

**Test.** `test_empty_copy_refills_from_a_peer_that_cannot_write` in `tests/store/test_damaged_directories.py`.
