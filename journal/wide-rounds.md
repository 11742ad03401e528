# What limits a round of 167 or 417 replicas

**Problem.** With 167 replicas, the 960 tiles of `20b` and their verification, a round took [1.38 to 1.89 times](tile-sketches.md#a-round-of-167-replicas) its bytes over the uplink, against a goal of 1.25.
Every such run had saturated its one machine. For 417 replicas, the number of pairs was the suspected limit.

## Where the time goes

`python -m benchmarks.averaging.simulated` runs the production round in virtual time, with a machine for each replica. It charges the real bytes with their headers at 40 Mbps, and each computation at its measured duration.
Downlinks, TCP, the event loop and disks cost nothing, and the round ends before the storage proofs. The averaging bytes take 53.8 s; with headers and verification, the limit is 1.11 times that for 167 replicas.

Simulated seconds at which half, 90% and all had finished, one run a row:

| Replicas | Cores for the round | Aggregated | Proven | Audited | All tiles collected | The last over 53.8 s |
|---|---|---|---|---|---|---|
| 167 | 3 | 44, 49, 49 | 45, 50, 50 | 57, 57, 58 | 54, 61, 62 | **1.15** |
| 167 | 1 | 48, 55, 55 | 52, 58, 60 | 60, 64, 65 | 56, 63, 64 | 1.20 |
| 167 | 0.5 | 62, 65, 65 | 66, 77, 79 | 74, 81, 83 | 65, 70, 71 | 1.54 |
| 417 | 3 | 48, 50, 50 | 49, 51, 52 | 61, 61, 61 | 56, 64, 66 | **1.21** |

**A round needs 35 core-seconds of each replica:** 14 to encode, 12 for sketches and 8 for sums. With a whole core, the uplink is the limit. The saturated machine had a fifth of a core for each replica.
The last replicas to collect are the deferred ones, which no commit needs.

I had read the earlier runs as a fault of the protocol, with requests that queue behind the transfers or are refused. Here no tile went to a referee, and proofs take about a second.
Sketches did share a queue with the remaining encodings. Their own queue changed the row of half a core from 1.57 to 1.54, and the first row is from before it.

## What a pair costs

At most 160 replicas aggregate, so 417 replicas have 66,720 pairs and not 174,000. A pair exchanges six tiles each way, and one request for sketches.

Measured with `benchmarks/averaging/one_machine.sh 24`, 168 `tiny` tiles and sketches, as the CPU seconds of a replica for one round. The runs alternated, on 4 shared cores.

| Code | CPU seconds, three runs |
|---|---|
| Before | 0.43, 0.52, 0.52 |
| Small tiles without a thread switch, and one reading of the CPU clock for many messages | 0.37, 0.39, 0.40 |
| Also handlers without a task, which gained nothing measurable | 0.36, 0.39, 0.40 |
| The same with 7 tiles | 0.04 |

The first change also removed three costs that grow with pairs times tiles, and so hardly show with 24 replicas. They took about 30% of the simulation of 167, by its profile:
each request for sketches scanned all tiles, and each reply scanned the plan and registered every pending request again.

A tile's messages and signatures thus cost about 2 ms, beside 31 ms of arithmetic on a tile of `20b`. **Pairs are not the limit of a real stage.**
For a `tiny` stage on shared cores they are all of it: 960 tiles cost a replica about 2 core-seconds a round (projected), so such a run cannot save within twice the time of one with 7 tiles.

| Option | Why not |
|---|---|
| One message for all tiles of a pair | Messages are under half of those 2 ms, and the rest is signatures, the optimizer and its replay. A tile of `20b` has 200 KB, and would never be batched |
| One signature for a contribution, over a tree of hashes | All tiles would have to be encoded before the first is sent, which takes 14 core-seconds |
| Two levels of aggregators | Twice the bytes, on the uplink that is the limit |

## Connections

A replica's index in the plan selects the peers to which it relays the plan and the published tiles. Each departure shifted every later index. Replicas now keep their indices, and the last one fills a gap.
New connections a step, computed for 417 replicas of which three are replaced:

| Aggregators | Before | After |
|---|---|---|
| 18 | 464 | 18 |
| 160 | 251 | 15 |

If the replicas that get the plan from the supervisor were 60% of the contributors, their pace closed the tiles before the others had asked for a plan that was not relayed. The schedule of such a round now includes that wait.

## The rules of 0.6.0

At most 160 replicas of a stage aggregate, so any other replica needs only 160 connections for its rounds. The supervisor prefers replicas that allow a connection
to every replica, need no relay, are not about to leave, and are not much slower than the median. Aggregating earns no credit. A dispute about a pass takes no tiles from a replica.
The other replicas form groups of six. An aggregator publishes to one member of each, which relays to the other five; they fetch what it withholds.
