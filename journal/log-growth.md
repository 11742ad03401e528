# A lab whose run is five months old

## Problem

At 15% churn an hour, the target run can admit 2 million nodes and flag 100,000. In 0.3.0:

- Every coordinator summed all accounts on its event loop after each step and flag. That took 7.9 s at 2 million nodes, and `20b` replaces a coordinator after 9.4 s of silence.
- Every worker got all flagged ids, 400 kB, after each step and flag.
- Nothing deleted evidence, which would reach 320 TB.

Reading the code showed more scans of all nodes: each snapshot, each election, each volunteer's first request, a restore, the settlement, and each task of a
referee, which also wrote every public key into its evidence.

## Where departed nodes are kept

| Option | Outcome |
|---|---|
| Delete them | A node may return after months, and its final credit must stay in the exports |
| Read their rows from SQLite on demand | Not built. Memory would be constant, but the state machine would do I/O, and wait for the archive's lock during an fsync |
| Keep objects, and freeze them for the garbage collector | Not built. A snapshot would still encode all of them while holding the GIL |
| **Keep their rows encoded in memory, and write only changed rows** | 0.66 kB of memory for each node, which `plan` includes |

A table needs no dirty flags. A snapshot encodes the values that were accessed since the previous one, writes those that differ, and drops the others.
The sums of accounts follow from each entry's changes. The leaderboard now ranks by final credit: it never decreases, so no unchanged account can enter.

## Results

`benchmarks/log_growth.py` starts a real coordinator on a made-up log, and appends 40 steps of 4,008 workers with 960 tiles a stage. It ran on a virtual machine
with two AMD EPYC cores. Each cell lists all of its runs.

| Version | Nodes | Restart, s | Longest delay of the event loop, s | Peak memory, GB |
|---|---|---|---|---|
| Encoded tables | 44,000 | 0.5 | 0.43 | 0.22 |
| With a step applied in three parts | 44,000 | 0.6, 0.4, 0.5 | 0.21, 0.20, 0.21 | 0.22 |
| The same | 2 million | 14.3, 10.5, 9.3 | 0.25, 0.22, 0.25 | 1.53 |
| With records hidden from the garbage collector | 2 million | 12.7, 12.4, 10.1, 13.4 | 0.22, 0.34, 0.50, 0.30 | 1.52 to 1.81 |

That missed the goal of 0.2 s. Three changes followed, which were profiled on a shared machine at 44,000 nodes unless the row says otherwise.

| Cause | Before, s | Change | After, s |
|---|---|---|---|
| A snapshot encoded 400,000 pending updates as objects | 0.12 to 0.20 | Each node's are packed in one buffer | 0.03 to 0.08 |
| The first garbage collection scanned all imported modules. I had blamed the pending updates, but packing them left it unchanged | 0.19 | The modules are frozen at the start | No collection was timed again |
| The end of the run settled 38,000 nodes at once | 0.44 | Parts of 500 nodes. Parts of 4,000 took 0.16 to 0.25 s, since one held all working nodes | 0.03 to 0.05 at 2 million nodes |

At 2 million nodes, the longest delay of three runs is now 0.13, 0.18 and 0.11 s, during steps. That virtual machine was faster than the earlier one:
alternating on it, the old version had 0.095, 0.099 and 0.083 s during steps, and the packed one 0.092, 0.099 and 0.085 s. Applying a step, at up to 0.09 s, is now the largest part.
The first start after a change of the snapshot's fields replays the whole log, which took 336 and 395 s.

No worker was connected, so the figures omit the messages that supervisors send after a step. Before those changes, rare events were timed separately, once each:

| Event at 2 million nodes | Delay, s |
|---|---|
| A search that matches all 500,000 accounts | 0.21 on the loop, and 0.07 to 0.13 in a thread |
| Computing the ledger index's frame of all nodes | 0.03 |
| The growth of one table's dictionary | 0.08 |
| The settlement at the end of the run, for 37,000 nodes | 0.63 |

Exporting a month's payout by account took 22 s. A worker's view has 7 kB of flagged ids, those of the last 72 hours.

## Evidence and retained steps

A flag of `20b` stores over 3 GB, mostly the stage's weights.

| Option | Outcome |
|---|---|
| Name the step instead of copying it | The referee would have to keep that step instead, and a volunteer could no longer replay the file alone |
| A fixed limit for all evidence | 250 GB would hold five hours of flags, and appeals take days |
| **Keep it for the holding period or a timely appeal, and older evidence up to 64 GiB** | About 4 TB at 15 flags an hour (projected). A small run loses nothing |

The steps that open checks pin were already bounded by `audit_deadline_s`, but `plan` omitted them. It now includes them, the milestones and the evidence.

## What failed

A full snapshot first deleted the ledger index's rows. Two commands that shared the operator's copy of the log could then lose rows for good, and export wrong periods.
Those rows are functions of the log, so they are now never deleted. Table rows are protected by checksums, and a mismatch causes a replay.
