# leads-7: a restore took an old bucket for the latest one

**Found by** an independent test of the leads of other reports.

**How it showed.** The bucket returned to an earlier state. The restore of the lab's directory reported every entry, although the archive in it had four more steps, and 178 credits were paid twice.

**Cause.** The caches of the log were counted, but the count was dropped for a bucket.

**Fix.** Every kind of store must contain the last position of every cache of its lab. Positions replace counts, so a longer log of another history fails too.

**Cost.** None.

**Test.** `test_bucket_that_is_shorter_than_a_cache_of_the_log_is_not_the_latest` in `tests/cli/test_restore_proof.py`.
