# r-copies-3: the upgrade fenced a lab on which a restore had once failed

**Found by** an independent review of the fix of leads-19, which had introduced it.

**How it showed.** A restore of 0.6.0 failed on a full disk, between the file of its marker and its row. The lab went on. After the upgrade it said "a restore has replaced this lab", and saved nothing.

**Cause.** Each opening indexed every intact file.

**Fix.** If the index has a marker, an opening indexes a further one only beside its record in `successors/`. Every lossless restore, those of 0.6.0 too, writes that record before it publishes a lab.

**Not chosen.** Never indexing a further marker loses the fence of a finished restore under an old index. Deleting the file races with a restore that is about to write its row.

**Cost.** One listing at an opening that finds unindexed files. An old index now misses a marker without a record, as in 0.6.0: that of a lab that has fenced itself, whose successor has another run id.

**Tests.** `test_marker_that_a_failed_restore_left_without_its_row_fences_nothing` and `test_old_index_gains_the_marker_of_a_restore_that_has_finished` in `tests/cli/test_rehearsed_restores.py`.

**What remains.** The rebuild of a lost index takes every file, that marker too, as in 0.6.0.
