# An update was submitted after the fsync of its evidence had failed

**Found by** an independent test of earlier leads.

**How it showed.** After 2 s of EIO and a power cut, all pending credit expired.

**Cause.** `_sync_bundles` suppressed the error, and its caller submitted the update. A retry synced the same file, whose pages the kernel may have dropped.

**Fix.** The replica takes no work and holds the update back until its evidence is durable, or until it is stale. A retry writes a new file.

**Cost.** None without disk errors.

**Test.** `test_file_whose_sync_failed_is_written_again` and `test_update_whose_evidence_failed_to_sync_is_not_submitted`.
