# r-store-6: a backup inside another backup was accepted

**Found by** an independent review of the fixes of backups.

**Symptom.** After a backup to `s3://bucket/b/weekly`, each backup to `s3://bucket/b` and each restore of it reported about 270 objects as lost.

**Cause.** The destination was compared only with the run's own store. A checksum covers the key, so the outer store reads the inner one's objects as damaged.

**Fix.** The first backup to a prefix is refused if an enclosing prefix has a manifest or a generation marker. A directory inside any `store/` with objects is refused too.

**Cost.** Two listings for each enclosing prefix, in the first backup only.

**Tests.** In `tests/cli/test_backup_faults.py`: `test_destination_inside_another_backup_is_refused` and `test_destination_inside_the_store_of_another_backup_is_refused`.

**Remains.** An enclosing prefix that cannot be listed is skipped, since credentials are often limited to one prefix. A nested backup that exists already continues, and the outer one keeps its false warnings.
