# `export` failed on a backup in a bucket

**Found by** an independent test of the operator's tools (operator-15).

**How it showed.** "s3://swarmpipe/backup has no run.json", from `export` and from a backup of that backup.

**Cause.** `load_description` read only directories, and a bucket's `run.json` is in its manifest.

**Fix.** It reads the manifest. A backup of a backup keeps all of that manifest's files, the authority's certificate included.

**Cost.** None.

**Test.** `test_backup_in_a_bucket_is_exported_and_copied` in `tests/cli/test_backup_faults.py`.
