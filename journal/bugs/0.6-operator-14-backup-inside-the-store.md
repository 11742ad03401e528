# A backup inside the store's prefix made both impossible to restore

**Found by** an independent test of the operator's tools (operator-14).

**How it showed.** The store was `s3://BUCKET/run`, and the backup went to `s3://BUCKET/run/backups`. The restore of the intact store failed with "backups/steps/... is
damaged".

**Cause.** Only an identical URL was refused, and the last key under `backups/` was taken for a manifest.

**Fix.** A destination that is inside the store or contains it is refused, as is a prefix that has objects but no manifest. Only a key of a manifest's form counts as one,
so a store that already has such a backup can be restored.

**Cost.** A first backup needs an empty prefix, as the manual already said.

**Test.** `test_destination_that_overlaps_the_store_is_refused` and `test_destination_inside_a_store_or_around_a_backup_is_refused` in `tests/cli/test_backup_faults.py`.
