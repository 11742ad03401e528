# A state in the store, which the log names

## The problem

A restore, each new process and each command on a backup [replayed the whole log](command-times.md#what-stands-in-the-way) (K74, K75). That projected to 11 hours without training after five months.
The goal was a saved step within 15 minutes, apart from the copy of the latest weights. **The projection is about at the goal if the lab's bucket survives. A restore to a new store misses it.**

Five things grow with the run. These are the projected sizes for `20b` after 65,000 steps:

| Part | Size | A process needs it |
|---|---|---|
| The state | 0.13 to 1.3 GB | At once |
| The entries | 1.6 GB in 330,000 objects | At once: positions, receipts and payouts refer to any of them |
| The stage records | 0.65 to 1.3 TB in 1.6 million objects, at the 10 to 20 MB a step of [the full-size run](client-configuration.md) | Those after the state; a few others to rebuild a retained step |
| The ledger's index | About 7 GB | For a payout or an export |
| The retained weights | 4.3 TB | The latest step at once; others for audits |

## The rule

Every 128 steps, the leader puts its snapshot in the store with the entries and the index before it, and appends `StateStored` with the hash of the manifest. Entries and index rows go in chunks of 4 MB, which later states share once they have read them back.

`runlog/state_loading.py` decides for every reader. It uses a state only if all of these hold, and otherwise tries the previous one, and finally entry 0:

1. An entry of the store's log, within a backup's manifest, has the hash of the state's manifest and this release's schema.
2. That entry chains from the manifest's position, and the state's entries hash to that position. So the state belongs to this history.
3. Each object has the hash that the manifest gives it.

A store that does not answer is no reason to fall back, since that would turn a 503 into hours of replay.

The archive records the skipped records and index rows as pending. A query of a pending range raises an error and never returns fewer rows. Readers fetch what they need, and lab processes copy the rest in the background.
A lost chunk of entries is read from the log's own objects, and a lost chunk of the index is rebuilt by a replay.

The hash proves that the leader computed the state, not that its reducers were right. `check` still derives everything from entry 0, and compares its ledger with the coordinator's.

## Options

| Question | Options | Choice |
|---|---|---|
| Where the state is | In the backup only; from a peer, as for live commands; in the store | The store. It is the only source that all three readers have, and backups copy it without new code |
| The entries | Drop the earlier ones; read their objects; chunks | Chunks. Dropping changes every comparison of positions. 330,000 requests of 30 ms, 16 at a time, take 10 minutes in each process |
| The index | Rebuild it by a replay in the background; download it first; on demand | On demand. The replay would compete for a coordinator's GIL for 3.5 hours, without a payout meanwhile |
| The records of retained steps | Copy them first; on demand | On demand. I wrote the former first. It is 31,000 records for each process, and misses a step whose deletion was interrupted |
| When a process loads it | When it opens its archive; with the first entries | With the first entries, after the check of the generation. At the opening, another run's bucket could fill the archive, and every start would wait for the store |
| Old states | Keep two; keep all; also one of each 4,096 entries | The last. `ledger export --hops` and `--transfers` replay from one that is at least 18 steps before their period, since an update can pass its audit that long before its save |
| A restore within a bucket | Read every old object; only list them | List them, unless a backup was given that could repair them. An absent entry is put back from its chunk, and an absent record is refused as before. Entry 0 [is read](bugs/0.6-r-state-1-damaged-first-entry.md), and the background copy [reports a damaged record](bugs/0.6-r-state-2-silent-record-loss.md) |

My first version looked for a state whenever an empty process got two entries. That added requests to the start of every new lab, and would have shifted every seeded simulation.

## Results

`benchmarks/restore.py` writes a backup of 24 stages whose last 127 steps follow the stored state, which is the worst case. Its records have no tiles, and it restores to a directory.
Measured in seconds, c72b20d6 and the first version of this change (9055b4f9, with the commits between them) side by side, each on one core of a busy machine, three runs each:

| Workers | Steps | Version | `ledger export` of the backup | `admin restore` | Its coordinator's start | Then its referee's |
|---|---|---|---|---|---|---|
| 1,002 | 255 | Before | 7.7, 8.3, 7.9 | 30, 29, 29 | 9.7, 9.9, 10.7 | 12, 13, 13 |
| | | After | 4.4, 4.5, 4.5 | 21, 20, 20 | 5.9, 6.0, 5.9 | 8, 8, 8 |
| | 767 | Before | 35, 24, 27 | 83, 71, 78 | 46, 31, 31 | 38, 45, 40 |
| | | After | 5.1, 6.1, 6.6 | 40, 41, 50 | 7.3, 6.0, 16.3 | 13, 14, 14 |
| | 1,535 | Before | 50, 51, 62 | 121, 127, 140 | 66, 74, 68 | 89, 83, 83 |
| | | After | 5.1, 6.7, 6.9 | 69, 79, 72 | 6.9, 7.4, 7.1 | 17, 18, 17 |
| 4,008 | 255 | Before | 38, 39, 39 | 61, 67, 63 | 43, 43, 43 | 50, 60, 55 |
| | | After | 20, 19, 21 | 35, 35, 45 | 23, 28, 26 | 28, 34, 30 |

The restore still grows by 41 ms a step, which is the copy of about 29 objects. The referee's start grows too. It shares its core with the background copies of both processes, which I take for the cause, but did not isolate.

The tests assert counts. At 1 and 100 times the history, a new process makes the same requests and applies the same entries, a restore and an export apply the same entries, and a restore within a bucket reads the same number of the log's objects.
The bytes of the entries and of the state still grow, and so do listings. 62 simulated tests of wiped and failing labs also passed once with an interval of two steps.

`benchmarks/stored_state.py` has five months of entries at their real size, and 199,080 nodes. Measured on one core, with the files in memory:

| Operation | 650 steps, s | 65,024 steps, s | Longest delay of the event loop, s |
|---|---|---|---|
| Storing the first state | 0.1 | 14.3 | 0.07 |
| Storing a later one | 0.1, 0.1 | 3.7, 4.0 | 0.10 |
| Loading it | 0.2, 0.2, 0.2 | 19.7, 15.5, 15.7 | 0.17 |

## Five months

Projected for a bucket at 1 Gbit/s, with 30 ms for a request and 100 ms for a page of a listing. No bucket was timed.

| Phase of a restore within its bucket | Minutes |
|---|---|
| The state and 127 steps, for the command, a coordinator and a referee in turn. Each loads for 16 s, downloads 4 GB, and replays for 20 to 80 s | 4 to 7.5 |
| The command's two verifications: listings, and one request for each retained file | 4.5 |
| One step | 3.5 |
| Sum | 12 to 16 |

A command on a backup takes about 2 minutes in a bucket. In a directory, it takes about 25 s more for each time that it opens the store, which compares its index with 1.9 million files at 12 µs each.
One day of `--hops` replays at most about 1,400 steps, where it replayed up to 65,000.

## What stands in the way

**A restore to a new store copies everything before it creates the lab.** A directory took 1.3 ms for each small object (49,215 of them, on one core), which projects to 41 minutes. The 5 TB take 70 minutes at 10 Gbit/s.
With directories, a second coordinator must then copy them again before there is a majority. No batching reaches 15 minutes; only a lab that starts during the copy does. I did not build that:

- The old lab would be fenced, and the restore called lossless, before the only other copy of the history had been read.
- Audits of retained steps that had not arrived would find them missing, which can change pay.
- A killed command would leave a lab that no command can complete, and its directories are by then on other machines.

**The repeated backup is unchanged.** I had blamed its read of the log. In a profile of 400 steps of 12 stages from a stopped lab (4.1 s), three quarters of the main thread's samples were in opening the two directory stores,
which it does several times each. Sharing the open stores is the next thing to try.

Other limits: a process with an old but not empty disk replays from where it was. A release with another schema cannot use earlier states, so it replays once, and its leader then stores a new one. The background copy was not measured under a full swarm.

## Cost

The store holds the entries twice, the index, and about 80 states after five months: 15 to 65 GB, projected. Loading holds all entries in memory once, 1.6 GB by then. A new referee writes no metrics for the steps that it skips.
Release 0.6.0 cannot read a log that has `StateStored`.
