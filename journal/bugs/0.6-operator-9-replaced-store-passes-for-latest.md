# operator-9: a restore took a store that had fenced itself for the latest one

**Found by** an independent test of the operator's tools.

**How it showed.** After a lossy restore and a payout, two old coordinators returned and fenced their own store. A second restore of the backup reported no loss, and its payout paid 13 credits again.

**Cause.** The restore looked only at `Successor` records. A lab that fences itself writes only a marker, and a failed put of the `Successor` was ignored.

**Fix.** Every marker, `Successor` and certificate of a higher generation stands for a later lab, unless the current store proves that its restore never ended. The `Successor` of a lossless restore is mandatory. A lossy restore also leaves one in its backup, since the old lab may return without ever seeing the new one. See [the design](../restore-needs-proof.md).

**Cost.** A restore that release 0.6.0 was killed in can only be repeated as a lossy one. A rehearsal marks its backup, so it needs a copy.

**Test.** `test_store_that_has_fenced_itself_shows_a_later_lab`, `test_lab_that_returns_after_a_lossy_restore_of_its_backup_is_not_the_latest` in `tests/cli/test_restore_proof.py`.

**What remains.** A lossy restore from a backup that cannot be written leaves no record. If nothing else shows its lab, a restore of the returning old lab is lossless.
