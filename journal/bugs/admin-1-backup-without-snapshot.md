# A verified backup could not be restored

**Found by** an independent test of the operator's tools.

**How it showed.** The backup's source had the previous snapshot and all updates, but not the latest snapshot. `backup` and `restore` succeeded, and the new lab never
saved.

**Cause.** The copy began at any snapshot of the history, but a referee rebuilds a step only from its own segment.

**Fix.** A copy writes the snapshot of each snapshot step that it passes, and reads its files back. `restore` uses the same code, so existing backups work. A referee also
rebuilds a missing snapshot from the previous segment.

**Cost.** One more snapshot in such a backup.

**Test.** `tests/operations/test_backup_segments.py`.
