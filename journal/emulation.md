# Emulating the 20B run

## Problem

Every workload tuned for 0.2.0 had 4 stages and was upload-bound. The target swarm has 24 stages and is compute-bound, and
there a step lasts one microbatch round trip. `scale_model.toml` approximates it with `slowdown`, which multiplies the CPU
time of `tiny`. That time is mostly Python's overhead, so splitting a pass into four chunks would look four times as
expensive as it is, and averaging would look free.

## Options

| Option | Result |
|---|---|
| Scale `time.monotonic` in each node, so that production code sees the real 20B durations and timeouts | Not built. At 60x, a 1.5 s timeout is 25 ms of real time, which the scheduler of a shared machine exceeds |
| Multiply each job's CPU time, as `slowdown` does | Charges overhead instead of arithmetic; see above |
| **Charge each call of the executor by its tokens** | Chosen. A chunk, a recomputation or an audit costs what its FLOP cost, however the pipeline schedules it |
| Pad messages to the emulated size | 16 MB a hop at 800 hops a second is 13 GB/s through TLS |
| One link rate, divided by one size ratio | An activation is about 1,500 times larger at `20b`, a tile 16,000 times, and a receipt not at all |
| **A weight for each frame in the uplink's scheduler** | Chosen. Priorities, fragments and the backlog estimate work unchanged |

A frame's extra bytes occupy the uplink as padding, which other frames can overtake and which is never written. At first, fragments shrank
with the weight instead, to 64 bytes, and each cost a TLS record and two wake-ups.

## Costs

From `benchmarks/real_stage.py` on a `20b` middle stage of 0.2.0, one core, fp32, in core-seconds. A forward pass takes 21.3
and a backward pass with its recomputation 66.2, so a hop is four equal passes. Loading the local weights takes 5.4, encoding
an update about 2.5, and a replica's part of averaging, saving and snapshots 11.4. Taking those as shares of a hop
assumed that they use a desktop's cores as well as the passes do, but 0.2.0 ran them on one thread, so its emulation flatters it.
`testbed/emulation/costs.py` now has [wall times on 8 threads](step-costs.md): 11 s a step, where the earlier shares gave 6 and 0.2.0 took 33.

## Check

0.2.0's pipeline (commit 24c517a) on `emulated_20b.toml` without churn and cheaters, 192 workers on three 6-core machines,
one run, against the two earlier models of the same swarm:

| | Emulated, measured | Queueing model | Roofline |
|---|---|---|---|
| Median round trip, emulated seconds | 1,632 | 1,671 | 1,700 |
| Tokens/s, scaled to 167 replicas a stage and 2,048 tokens | 20,900 | 21,900 | 24,400 at most |

## What failed

The first run with churn and cheaters used three worker machines. Each machine is one host, so a stage that lost its last
replica on one of them could not save: gaps of up to 59 s, 2,199 tokens/s and a loss of 1.544. That measures the layout and not
the system. Later runs use nine worker machines.

The first run of the chunked pipeline used those nine two-core machines and was void: a hop is now about 20 jobs and eight
messages, the median worker waited 0.63 of its time for a core, and the run ended at 1.617 with 1,030 tokens/s. Six cores a machine
bring the wait to 0.09.

Each real hand-over between two jobs, about 1 ms, counts 60 times. Treating a job that starts within 3 ms of the last as its direct
successor raised a saturated swarm from 1,158 to 1,237 tokens/s, where the simulator gives 1,391. It was rejected at first, since it also
credited jobs that had not yet arrived. Now a job is charged from when it could have begun: from the previous job's end only if it was queued by then, or
chosen on that job's result. The baseline was recorded without this, but it queued its jobs ahead and had no such gaps.

## The baseline with the same corrections

Two later corrections helped only the new pipeline: end stages had been charged 158% of their tiles, and hand-overs between jobs
became free. The recorded baseline had neither. It ran once more, at 24c517a with each link charged by
its worker's first stage, and with every job starting up to 3 ms early, which is more than the new pipeline gets. It is still charged 6 s a step where 0.2.0 takes 33.

| `emulated_20b.toml`, measured | Seconds | Loss | Tokens/s | Save p50 / p99, s | Join p50 / p99, s | States lost | Run-queue wait |
|---|---|---|---|---|---|---|---|
| 24c517a, corrected | 1,440 | 1.461 | 2,319 | 3.1 / 11.6 | 18 / 42 | 188 | 0.11 |
| 838c7d7 | 480 | 1.389 | 2,499 | 1.1 / 4.0 | 19 / 28 | 1 | 0.08 |
| 838c7d7, calm | 480 | 1.378 | 2,780 | 1.1 / 1.8 | | 0 | 0.10 |
| 20ef8ea | 360 | 1.448 | 2,498 | 1.1 / 3.5 | 20 / 28 | 0 | 0.07 |
| 908d367 | 360 | 1.455 | 2,442 | 1.1 / 4.8 | 20 / 35 | 0 | 0.07 |

The corrections moved the baseline by less than its spread of 1.467 to 1.525. Its run-queue wait was just above the limit of 0.1.
The margin at a quarter of the time is about 0.01 nats, which two runs of one seed cannot separate from a tie. The scenario's
cheaters start at fixed times, so 360 s see 4 of the 16 and the same number for each second.

In the three new runs with faults, the checker warned about workers whose audits had stayed open for the last 46 to 49 s (17 in the first). The calm
run had none. Their credit stays pending. In the first run, audits that had timed out at a replica went to the only referee, which
deferred 266 attempts as busy; one audit had been open for 132 s. These runs were not repeated with several referees.
