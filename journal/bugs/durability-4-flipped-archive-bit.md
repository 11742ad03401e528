# One flipped bit in an archive changed a payout

**Found by** an independent test of durability.

**How it showed.** A bit of an account's name flipped in `archive.sqlite`. `ledger export` paid another account, and `check --full` passed.

**Cause.** Entries and the rows of the ledger's index had no checksum, and SQLite has none.

**Fix.** Every read verifies each entry against its chained hash, in archives, caches and both log backends. A process verifies all entries at its start, and fetches a
damaged one from the log or another archive. It accepts the copy only if that matches the stored entry or the stored hash. Index rows have checksums, and a damaged one
makes a command replay the log. Older files get their hashes at the first writable opening; damage from before then shows as a difference from the other archives.

**Rejected.** Truncating the archive at the damage, which could delete the only copy of later entries.

**Cost.** A start hashes all entries, which took 1.3 s of CPU for 100,000 entries of 2,500 bytes on a busy machine. The first start after the upgrade replays the log, and so
does each command on a directory that only an earlier release has written. That was not measured.

**Test.** `tests/storage/test_log_position.py` and `tests/runlog/test_archive_copies.py`.
