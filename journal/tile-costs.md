# What 960 tiles cost a worker and a supervisor

**Problem.** The first runs with the shape of a `20b` stage starved their workers in each round ([client-configuration.md](client-configuration.md)). A cost that grows with tiles times replicas was suspected.
There were four such costs, and all were small. **At the real size, a round's CPU time is arithmetic; in an emulation, it is about 2,000 calls of equal weight.**

All figures are measured on three shared cores of a Xeon, unless they are marked otherwise.

## Where the time goes

A tile of `20b` (128 x 5,888), in ms. With 167 replicas, each does about 1,100 times every row but the last:

| Operation | Time | Its largest parts |
|---|---|---|
| Encoding a contribution | 10.8 | Entropy coder 4.4, Gram matrix 2.0, axes 1.5, rotation 1.4 |
| Validating an input, **on the event loop** | 1.9 | Entropy decoder |
| Adding an input to the sum | 5.9 | Entropy decoder 1.9, axes 1.5, rotation 1.4 |
| A sketch | 7.5 | The same, and the projection 2.4 |
| The optimizer, on the aggregator and on the auditor | 49 | |

That is 29 core-seconds a step (computed), or 2% of eight cores. Messages and signatures add about 2 (projected).

In an emulation with 24 replicas and 990 tiles of one row, a worker took 2.7 core-seconds a step: 62% in the interpreter, 10% in the kernel, 9% in signatures and 5% in numpy and the native kernels (`perf`).
In the profile of 4,008 workers, which took about 5, no function has over 4% of its own. A replica of 167 makes about 2,100 calls a round and answers as many, each with two timers (computed).
It syncs the evidence of its six tiles, and writes the state of each tile that it aggregates or audits. With 24 replicas, 64 s of a step had 22,000 system calls, of which 34 were `fsync`.

The supervisor was timed with the scripted members of `tests/coordinator/scripted_stage.py`: 167 replicas, 962 tiles of `20b`, and messages at the times of [a simulated round](wide-rounds.md). It has no TLS, hops or sampled checks.

| Ticks | Proofs | Aggregates | Reports of replays | Heartbeats | Starting the round | The commit | All, in 8 rounds |
|---|---|---|---|---|---|---|---|
| 0.31 s | 0.12 | 0.09 | 0.08 | 0.06 | 0.06 | 0.04 | 0.74 to 0.79 |

Its busiest second used a tenth of a core, and its longest call 56 ms. It sends 4 MB of assignments, since each repeats the contributors and their keys.
The whole lab, with the leader, the store and the referee, had 2% of the samples of a simulated step with 167 replicas. None of these was changed.

## Changes

None changes a result's bits or a stored format. The versions alternated three times.

| Change | Measure | Before | After |
|---|---|---|---|
| An input is validated by its sizes and scales, since any codes can be decoded | Event loop's CPU seconds; 3 replicas, 480 real tiles, with start-up | 5.1, 5.3, 4.8 | 3.7, 3.8, 3.4 |
| The size of the unvalidated tiles is a counter | ms to collect 960 narrow tiles | 81, 44, 46 | 8, 5, 5 |
| | The same with real tiles | 11, 7, 7 | 5, 5, 5 |
| An input computes one tile's deadline, not those of all | ms to gather real tiles, 6 replicas | 142, 76, 77 | 22, 22, 22 |
| | The same with 167 | 10, 6, 6 | 7, 4, 4 |
| A small checkpoint file that has passed needs one hash, not one a chunk | ms to check a snapshot and 16 updates, every 5 s | 29, 15, 16 | 1.7, 1.7, 1.9 |
| Those three, and a publication wakes only its own senders | A worker's core-seconds in a step; 30 emulated workers | 4.29, 4.88, 4.86 | 4.25, 4.11, 4.11 |

The wake-ups were 4 to 5% of two profiles, and were not timed alone. **Only the first change matters for `20b`:** it takes about 2 s a round off the event loop (computed), in blocks of 2 to 5 ms that delayed every hop's messages.
No gain in the time of a save is claimed for it, since the uplink is the limit there. The others serve emulations and narrow stages.

## The window of an emulation

A round's messages pass through a window of one second of the uplink, and at least 512 KB. That is 24 tiles of `20b`, but many whole contributions of `tiny`.
An emulated replica therefore encoded all 960 tiles at once, and sent each aggregator all its tiles together. A real one sends every aggregator its first tile before any second, and the deadlines of the first tiles rely on that.

With 160 tiles or more, an emulation now scales the window. Fewer tiles keep the old one, since each would exceed the scaled window.

| 30 emulated workers | Unscaled | Scaled |
|---|---|---|
| Seconds until the middle stage's result | 21.0, 22.7, 23.1 | 20.5, 17.9, 18.5 |
| Seconds until its record | 35.3, 35.7, 34.8 | 34.2, 29.7, 31.5 |
| A worker's core-seconds in a step | 4.25, 4.11, 4.11 | 4.40, 3.95, 4.20 |

This corrects the testbed, and is no gain of the product.

## Not built

| Option | Why not |
|---|---|
| Keeping each tile's axes from its encoding for its sketch | 1.6 core-seconds a step, for 61 MB |
| Merging the two rotations of a sketch | 1.5 core-seconds, and other bits |
| Adding inputs as they arrive | Their order would decide the bits. The last tile's sum takes 1 to 2.6 s of a save (computed) |
| Hashing the new weights while their tiles arrive | About 2 s, but the replays end at about the same time |
| One message for all tiles of a pair | It is the only large gain for an emulation, which would then no longer send what `20b` sends |
| Rarer garbage collections in workers | About 5% of an emulated worker, but a cycle that holds a tensor would live longer |

These remain quadratic, and small: each input still scans its aggregator's open tiles (the 22 ms above), each publication's draw lists the aggregator's tiles,
and `_measure_excused_share` unpacks every distinct list of contributors for each replica that missed tiles. The simulator's uplink sums its queue for each request, which took 10% of a simulated round of 167.

**Wrong guesses.** I expected the supervisor's scans of all tiles after each message to dominate; they already run for only every tenth message.
`py-spy` on a contended core counts the wait for that core, and showed 35% in the event loop and the thread pool, where `perf` found 3% in the loop's own code.
