# leads-3: a restore within the bucket repaired nothing

**Found by** an independent test of the leads of other reports.

**How it showed.** With a damaged latest snapshot or a deleted stage record in the bucket, the restore reported success, and the new lab saved no step.

**Cause.** In place, no object was read, and the copy skipped existing keys.

**Fix.** The restore calls `verify_store` before the fence and after it. In place, that reads the log, the records, the latest step and each object that the backup has, and replaces what is lost.

**Cost.** A restore within a bucket now reads about as much as its backup holds, before the fence.

**Test.** `test_restore_within_a_bucket_repairs_it_from_the_backup` in `tests/cli/test_restore_proof.py`.
