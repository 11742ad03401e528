# One flipped bit in a store's index crashed a coordinator, stopped a lab or deleted a log entry (store-1)

**Found by** an independent test of the store.

**How it showed.** With every file intact, a coordinator exited at each start, a lone one reported a restore that never happened, or a flipped version spread to the healthy copies as a deletion.

**Cause.** Nothing verified a row of `store/index.sqlite`, and `sqlite3` raises an error without a code for text that is not UTF-8.

**Fix.** [The index is verified](../store-index.md) at each read and against the files at each opening, and rebuilt on a mismatch. Undecodable text and a damaged schema count as corruption in every SQLite file.

**Wrong guess.** Checksums and a comparison of the live keys seemed enough. The seeded test found a flip that hid a deletion from the secondary index, so a page of changes now also requires that no row exceeds its key's latest version.

**Cost.** See the design entry. The index has version 2, which 0.6.0 refuses.

**Test.** `tests/store/test_damaged_directories.py`.

**Remains.** Damage that appears while the coordinator runs, or in the row of a deleted key, ends the process once, and the next start rebuilds the index. Rows that 0.6.0 wrote have no checksum:
their keys and versions are compared between the tables, but a damaged tag or cursor makes a healthy peer catch up needlessly. A flip in the header's application id or version is refused with the file's name, and not repaired.
