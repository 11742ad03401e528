# r-last-1: a bucket's backup of a lab on disks had its description only in the manifest

**Found by** an independent review of the fix of r-store-5.

**How it showed.** With one damaged byte in the manifest, `export` and a backup to another bucket failed with "has no run.json", and a restore could not verify `--authority`.

**Cause.** The rebuilt manifest takes those files from `labs/`, which only a lab on a bucket wrote. The test of r-store-5 wrote that record by hand.

**Fix.** Each backup to a bucket writes the record of its lab, before it verifies the destination. That also repairs a damaged record, and supersedes the record of a lab from before a restore.

**Cost.** One put of a few kB for each backup.

**Test.** `test_bucket_backup_of_a_lab_on_disks_exports_with_a_damaged_manifest` in `tests/cli/test_backup_faults.py`.

**What remains.** An existing backup gets the record with its next repetition.
