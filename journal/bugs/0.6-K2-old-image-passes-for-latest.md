# K2: a restore took an old disk image for the latest store

**Found by** a review of the known limits.

**How it showed.** A copy of a stopped lab was restored without a loss, under the same run id, unless the operator thought of `--outdated`.

**Cause.** A copy has the same objects as the store once had.

**Fix.** A coordinator records the inode numbers and the change time of files in its store directory, which no copying tool preserves. Only such directories count. See [the design](../restore-needs-proof.md).

**Cost.** Two small files in each store directory, written at each start. `chown -R` and `chmod -R` make a directory look like a copy until its coordinator starts again.

**Test.** `test_copy_of_a_lab_is_not_its_current_store`, `test_renamed_lab_is_still_its_current_store` in `tests/cli/test_restore_proof.py`.

**What remains.** A snapshot of the whole file system is identical to the directory at that time, and so is a directory that the lab has left for a copy. No program that reads only that disk can tell it from a lab that stopped then. A later cache, backup, receipt or referee reveals it, and [its payout needs the last file](../payout-evidence.md) in any case. `tests/known_bugs/test_restore_limits.py` shows the rest.
