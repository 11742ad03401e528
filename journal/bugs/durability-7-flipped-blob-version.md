# A flipped bit in a checkpoint's header stopped the node at every start

**Found by** an independent test of durability.

**How it showed.** A worker and a referee exited with "has format version 257 ... upgrade swarmpipe".

**Cause.** No hash covers the version field, and an unknown version was a `UserError`.

**Fix.** A file with an unknown version counts as missing. It is not deleted, in case a later release wrote it.

**Cost.** None.

**Test.** `test_restarted_node_fetches_a_damaged_update_again` in `tests/replication/test_damaged_files.py`. `test_newer_blob_format_is_refused_and_kept` asserted the
exit, and is replaced.
