# The operator's commands on a run of five months

## The problem

[The earlier timings](ledger.md#command-times) read a stored archive, and looked fine. An operator gives the live run instead. Each command then downloaded every stage record
since the previous command, and replayed it. So its time followed the time since the last command, which no benchmark varied.

`benchmarks/commands.py` now starts a real coordinator on a made-up run, and times the commands over TLS on loopback:

| Run | Workers in each of the last 128 steps | Steps | Nodes | Flags |
|---|---|---|---|---|
| `small` | 6 | 128 | 134 | 128 |
| `short` | 4,008 | 128 | 4,392 | 128 |
| `long` | 4,008 | 65,024, of 200 s | 199,080, in 49,770 accounts | 65,024 |

`long` is scaled down, because its full records would take over 40 GB. Only three nodes work in each earlier step, its store has only the retained steps, the model is `tiny`, and no record has tiles.
So whatever reads the whole log is measured on `short` and projected by the step. Real records are about four times as large. No worker is connected.
All figures are from three cores of a busy virtual machine, on which equal runs differed by up to two times.

## Where the time went

At 228e5dbb, one run each:

| Command | `short`, s | A step, s | Five months, projected | Cause |
|---|---|---|---|---|
| Any command that needs the state, without a cache | 43 | 0.32 | 5.8 h, or 70 min for a monthly payout | Download and replay |
| `export --step 64`, and so `evaluate --step` | 19 | 0.24 | 4.3 h for a recent step | A replay from step 0, for the settings and one figure of the model card |
| `admin restore`, until a coordinator answers | 81, and its start | | [Below](#what-stands-in-the-way) | Two replays and a copy |

`check` on `long` did not end within 500 s. It opened the store once for each flag in the log, though a run keeps the evidence of few.

## Options for the state

| Option | Outcome |
|---|---|
| Advise running commands on a coordinator's directory | No payout is possible there, and the copy may be out of date |
| A request for each command, computed by the coordinator | A report of 199,000 rows would block its event loop, and each report would exist twice. Not built |
| No cache at all | The cached entries are what exposes a lab on old disks, before it pays twice. Not built |
| **Cache the entries, and take the snapshot and the index's rows from a coordinator** | The same code reads a live and a stored run. Chosen |

The coordinator saves a snapshot on request, so the command replays nothing. A stage record comes from the store when it is read. Only `check`, `--hops` and `--transfers` still copy all records.
`check` now compares its own rules with the coordinator's ledger, instead of with a replay on the operator's machine.

## What each change gains

Three alternating runs of 228e5dbb and d46722d4, in seconds. Rows with a cache give each run's median of three. The changes affect different commands, except that the second row also gains about 1 s from the first change.

| Change | Command | Run | Before | After |
|---|---|---|---|---|
| The state from a coordinator | `admin flags`, without a cache | `short` | 40.6, 45.3, 42.1 | 2.6, 2.2, 2.3 |
| The settings from the latest state, and the token count from its chart | `export --step 64` | `short` | 19.0, 19.0, 17.1 | 2.9, 2.9, 2.7 |
| The state from a coordinator | `admin flags`, with a current cache | `short` | 2.0, 1.9, 2.0 | 1.1, 0.8, 0.8 |
| | `ledger export --accounts` for a period | `short` | 2.2, 2.2, 1.9 | 0.9, 1.0, 1.2 |
| | `admin flags`, with a current cache; single runs | `long` | 6.4, 5.4, 5.9 | 4.3, 3.9, 4.0 |
| One listing of the evidence (31a5499c; one run) | The first `check` | `long` | over 500 | 276 |

The costs:

- Each command downloads the whole state, which a current cache spared. On a slow link that can be the larger cost. It was measured only on loopback.
- The coordinator applies no entry while it saves the snapshot. It already did that about every 25 steps.
- A command of another release may not decode the snapshot. It then replays the log, and fetches each record singly.
- The model card of an older step of a long run says "about" before its token count, which is interpolated.

## What failed

The first version asked the snapshot's coordinator for the index's rows, and trusted the answer. The review restarted that coordinator without its archive during a command, and a closed period came out empty.
A payout with `--paid-through` would then have paid it twice. Requiring enough entries is no fix, because a rebuilt index groups the saves into other rows. Each coordinator process now has a random id for its index, and the command fails if it changes.

I first took `status` for slow on `long`, at 7 s. My own tests were using the same cores; it takes 0.6 s.

## What stands in the way

These still grow with the log:

| Command | `short`, s | Five months, projected | Limit |
|---|---|---|---|
| The first `admin backup` | 23 and 48 | 2 to 4 h for 1.9 million objects | Each object takes three `fsync` calls, and that of the store's index holds a lock. In a profile, half of the writers' time was at that index. The same 6,933 files took 0.8 s as one synced tar file |
| `admin restore`, and the first start of its coordinator | 48 + 28 | 11 h | That copy, one replay by the command, and one by each new process, at 0.2 s a step |
| Any command on a backup | 25 | 3.5 h | A backup has no snapshot |
| `ledger export --transfers` and `--hops`, up to step 108 | 21 and 43 | 4 h and 7 h, even for one day | They replay from step 0, since only the latest snapshot is kept |
| The first `check` | 22 and 36 | 3 to 5 h | It must read every record. A later one reads only the new steps, but took 79 s on `long` without any: it verifies the hashes of all old records |

The restore is the worst, because training waits for it. Batching the writes would save at most a third. It needs a log that can start from a snapshot in the store, with the earlier entries copied later.
That changes what a process must verify before it votes, so I did not begin it just before a release. [The stored state](stored-state.md) has since removed the replays.
