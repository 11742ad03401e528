# An unreadable checkpoint file stalled a worker, and hid all steps of a referee

**Found by** an independent test of durability.

**How it showed.** With EIO on one update file, a restarted worker never synced, and `admin steps` failed.

**Cause.** Only `FileNotFoundError` counted as a missing file. A read error in a mapped file would have been SIGBUS.

**Fix.** Any read error counts as missing, except a lack of descriptors or memory. The file stays until a download replaces it, since the error may be transient.
Checkpoint files are read instead of mapped.

**Cost.** See [flags-3](flags-3-damaged-weights-convict.md).

**Test.** `test_restarted_node_fetches_a_damaged_update_again` in `tests/replication/test_damaged_files.py`.
