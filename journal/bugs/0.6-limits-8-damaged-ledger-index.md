# Nothing repaired a damaged row of the ledger's index (limits-8)

**Found by** a test of the system's limits.

**How it showed.** After one flipped bit in `archive.sqlite`, each `ledger export` replayed the whole log: 18 to 21 s instead of 0.7 s for 96 steps of 4,008 workers.

**Cause.** The archive's repair covered only entries and stage records.

**Fix.** Once a read has found a damaged row, the coordinator replays the log in a thread, and replaces the index in ranges. A later export took 0.7 s (measured, once).
A flip in a row's key hid the row from the query that would verify it, so an opening now looks up each row by its key, and treats a miss as a corrupt archive.

**Cost.** One replay in the coordinator, with a second copy of the state in memory. Commands replay the log themselves until it has passed the row. Each opening of an archive reads the keys of the index.

**Test.** `tests/runlog/test_index_repair.py`.

**Remains.** No alert reports the rebuild.
