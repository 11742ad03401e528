# Verifying the index of a store directory

## Problem

The index decided what a directory lists, and which deletions its peers copy, but nothing verified it. Of 4,000 random flips in a real index, 2,634 changed a listing or a version silently.
It can reach 7 GB, nearly all of it for deleted keys (projected).

## Options

| Option | Why not |
|---|---|
| Rebuild at each start | It forgets deletions and cursors, so every restart would need all peers |
| Verify every row at each start | The time grows with the deleted keys, and later damage goes unnoticed |
| Only a checksum in each row | A damaged key misleads a search, which then returns no row to verify |
| Never copy a deletion under `log/` | It covers one symptom |
| **Verify the rows on both sides of each search, and compare the live keys with the files at each opening** | Chosen |

A binary search that one damaged key misleads ends next to that key, so its neighbours reveal it. The comparison at the opening finds the live rows that a damaged page omits, the missing files, and the files that an old index lacks.
Indexing such files first broke a test of the restore, whose failed put of a marker took effect at the next opening. A put that cannot record its file now deletes it.
Changes and cursors have a CRC-32. The secondary index and the table of present keys are compared with the changes, which also protects the keys and versions that 0.6.0 wrote without a checksum, so the upgrade only adds two columns.

## Cost

CPU time on tmpfs, measured once on a loaded machine, with as many deleted keys as files.

| Operation | 0.6.0 | Now |
|---|---|---|
| Opening, 100 files | 0.7 ms | 5 ms |
| Opening, 100,000 files | 0.6 ms | 1.3 s |
| Rebuild, 100,000 files | 0.6 s | 3.4 s |
| A listing of 1,000 keys | 0.4 ms | 1.5 ms |
| A page of 1,000 changes | 2.9 ms | 9.6 ms |
| A put of 500 bytes | 0.13 ms | 0.18 ms |

A coordinator with three million files needs about 40 s more to start (projected), and so does a command that opens such a directory or backup. A cold disk was not measured.
