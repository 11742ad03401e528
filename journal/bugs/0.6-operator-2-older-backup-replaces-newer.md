# Of two overlapping backups to a bucket, the older replaced the newer

**Found by** an independent test of the operator's tools (operator-2), and the design review.

**How it showed.** A slow backup finished after a later one. Both exited 0, and the restore lacked three steps and the final credit.

**Cause.** A bucket has no lock, and `put_manifest` deleted every other manifest.

**Fix.** Manifests are ordered by their entry count, and then by the number of finished backups. A writer deletes only those below its own, and a reader takes the
highest. The slow backup examines the destination again before and after its manifest, and fails without deleting anything if a later one is there.

**Attempts and wrong guesses.** A lock would need conditional writes, which the store does not rely on, and a timeout for a killed holder.

**Cost.** Four small listings. A manifest's key has one more field; those of 0.6.0 count as backup 0.

**Test.** `test_older_backup_never_replaces_a_later_one` in `tests/cli/test_backup_faults.py`.
