# On macOS, a commit might not survive a power cut

**Found by** a review of the code for root causes.

**How it showed.** `PRAGMA fullfsync` was off. No loss was observed.

**Cause.** There, `fsync` leaves data in the disk's cache.

**Fix.** Every connection turns it on.

**Cost.** Slower commits on macOS, which was not available to measure.

**Test.** `test_commits_flush_the_cache_of_the_disk` checks the setting only.
