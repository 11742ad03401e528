# Predicting goodput on shared cores, and the speed of the operator's commands

All figures are **measured** unless labelled otherwise. Local ones come from one core of a shared AMD EPYC VM, where other
load changes CPU times by tens of percent.

## `plan` was eight times too high

**Problem.** For the calm 4,008-worker run, `plan` gave 5.6M tokens/s against 739,000. It assumed a core for each worker,
200 GFLOP/s, and 1.7 ms of other CPU time a hop. The reports show where the factor came from:

| Quantity | Assumed | 240 workers | 1,008 | 4,008 |
|---|---|---|---|---|
| Cores a worker | 1 | 0.078 | 0.076 | 0.070 |
| Forward and backward, ms a saved hop | 2.4 | 7.6 | 8.1 | 7.8 |
| All of a worker's CPU time, ms a saved hop | 4.1 | 15.4 | 16.9 | 16.1 |

The cost of a hop hardly depends on the size of the swarm, so a small run can measure it. The workers got only 1.2 of a
machine's 2 cores, although they waited for a core most of the time. The virtual network runs on the same cores; how the
rest divides between it, the launcher and idle time was not recorded.

| Option | Prediction for 4,008 workers | |
|---|---|---|
| Nominal share of 2 / 16.8 cores | 4.4M, 6 times too high | Misses the slower cores |
| That, and the passes' measured 72 GFLOP/s, as `doctor` would give | 2.1M, 2.9 times too high | Misses half of a hop's CPU time, and the network's cores |
| A microbenchmark of a hop on one machine | Not built | It would run with warm caches and no network, so it misses the same |
| Fit a constant to the scale runs | Not built | It would describe those machines only |
| **Read the CPU time and the share from a small run's report** | 835,000, +13% | Chosen |

Workers that share cores give their idle time to each other, so the limit is the sum of all stages' CPU time, not the
slowest stage. That also explains why stage sizes mattered little in those runs.

### What failed

I tested the model on runs with the whole swarm, lab included, on one core. Goodput is in tokens/s.

| Run | Calibration | Measured | First model | With waiting | And a fixed cost a step | Final |
|---|---|---|---|---|---|---|
| `tiny`, 8 x 3 | `tiny`, 3 x 4 | 3,900 | 2,660 | 4,160 | 4,690 | 4,070 |
| `tiny`, 4 x 9 | the same | 11,200 | 0 | 7,430 | 5,640 | 7,020 |
| `small`, 4 x 3 | the same | 2,340 | 0 | 520 | 740 | refused |
| `tiny`, 8 x 3, steps of 6 s | `tiny`, 4 x 3, steps of 6 s | 4,150 | | | 5,630 | 6,010 |
| `tiny`, 3 x 8, steps of 6 s | the same | 17,600 | | | 17,400 | 18,800 |
| `small`, 4 x 3, steps of 6 s | the same | 3,590 | | | 1,070 | refused |

- **The first model predicted zero.** It kept steps of 1 s, whose fixed work exceeded the cores. Real steps grew to 5 s.
  Hops and saves now wait for a core, which gave 4.3 to 6.0 s. I chose that change after seeing the first three runs.
- **A calibration does not transfer between presets.** `small` multiplies faster than `tiny`, and most of `tiny`'s cost a
  step is not proportional to its parameters. I guessed that a fixed 7 ms a step would repair that. The last three runs
  tested the guess, and `small` was still 70% low. The constant is gone, and `plan` refuses another shape.
- **The remaining errors are -37% to +45%.** The lab's share of the core varied between these runs (the workers got 0.70
  to 0.81 cores), and with as few as 6 hops a worker and step, one run cannot separate the cost of a hop from that of a step.
  The second 8 x 3 run cost 21.7 ms a hop against its calibration's 13.9, and I did not find out why. The scale runs have 22 to
  37 hops a worker and step, and the lab on other machines.

### Entropy coding

Three link-bound runs with the new tensor format were predicted before they ran, and came out at -21%, -3% and -13%. `plan`
used the size of incompressible values: 73 kB for a `tiny` hop, against 65 kB sent. It now takes 88% of that size, the
middle of the 5 to 20% that the codec saves, and the errors are -11%, +10% and -2%.

## `status` took 1.4 s of CPU time

The suspects were a status of 4,000 replicas and a slow machine. Neither was the main cause: the status takes as long as one
of 6 workers, and the test machines had no bytecode. CPU seconds, the median of 9, for 4,008 workers:

| Code | With bytecode | Without any |
|---|---|---|
| Before | 0.54 | 1.86 |
| Without importing numpy, the dataset reader and the ledger | 0.40 | 1.04 |
| And without garbage collections, during imports and at exit | 0.27 | 0.66 |

The rows were timed minutes apart. What remains is the interpreter, `asyncio`, `msgspec` and `cryptography`. A second TLS
client for this command could avoid the last, about a quarter of the time, but would duplicate the certificate checks.

## `merge` took 7 minutes

The bundles of that run were gone, so `benchmarks/merge.py` makes up a correct run of 4,008 workers. CPU seconds for 20 of
its 108 steps, 2.6M hops, under a sampling profiler:

| Part | Before | After | Change |
|---|---|---|---|
| Unpacking | 17.1 | 11.1 | Looking up one member decompressed each bundle a second time. Bundles now unpack in parallel |
| The checker | 25.1 | 4.8 for steps, 8.1 for the ledger | Two processes. Decoding records took 12.6 s, mostly in garbage collections that its allocations triggered |
| The report | 3.3 | 1.8 | The same collections. It runs beside the checker |

The ledger rules now judge consecutive rows of one update together, and sampling is one modulo instead of a dictionary for
each hop. No rule changed: the planted violations are all still found, and a real 12-machine run gives the same report and
the same coverage. On one core, alternating, the whole command took 41, 49 and 38 s before and 26, 32 and 30 s after.
On 8 cores the longest path is one coordinator's bundle and then the ledger, about 11 s against 47 s
(**projected**). Splitting the ledger by node would shorten it further, but the checker must read the production export,
which has one stream.

## Smaller faults

- The `pymp-*` directories came from the hivemind baseline, not from the testbed's forkserver, which does not use
  `multiprocessing`. They appeared in groups of 37, at the times of its runs.
- The report already preferred event times to the leader's clock. It fell back to that clock for a step without a
  `step_saved` event, which a coordinator does not emit for entries that it reads at start-up. The run that showed -7,153 s
  restarted its only coordinator under a skewed clock; its events were gone, so that cause is an inference.

## Modelling chunks, flow control and faults

The model above charged `queue_factor` service times a stage and 90% of the roofline. With chunks and a controller that
trades goodput for delay, it predicted 28 minutes for a round trip of under 3.

- **Path.** A stage costs the first chunk of the passes that are not deferred or recomputed early. The other chunks are paid once.
- **Queue.** A hop waits `k * u / (0.97 - u)` jobs at utilization `u`, and `u` is where the controller's target meets that curve.
  One `k` for whole service times failed: the three fitted runs need 0.24 without chunks and 0.026 to 0.035 with them. A wait
  follows the length of a job, not of a hop, so dividing by the chunks, and by 2 for deferred gradients, leaves one `k` of 0.24.
- **Balance.** Goodput was still 9 to 30% too high. Five or eight unequal machines cannot be divided evenly, and the weakest stage
  decides. It lacks `4.8 * spread` replicas, where spread is the coefficient of variation of their speeds. That is nothing at 167.
- **Save.** 1.4 times the upload of averaging. The cutoff waits 1.25 round trips, which was 1.9.
- **Faults** are derived, not fitted: a crash loses what waits on its node in every stage, a joiner idles while it downloads, and a
  flag discards each unsaved update with a hop through the node.

Simulated with the production code (`benchmarks/simulate.py scenario`, commit 3bb92a5), 2.5 emulated hours of
`emulated_20b.toml` without faults, one run each. Cells are predicted / simulated, in emulated units.

| Stages x replicas | Used for | Tokens/s | Round trip, s | Step, s |
|---|---|---|---|---|
| 12 x 8 | the fit | 790 / 819 | 80 / 84 | 150 / 151 |
| 12 x 8, no chunks, deferral or notices | the fit | 758 / 779 | 390 / 418 | 282 / 299 |
| 24 x 5 | the fit | 417 / 420 | 138 / 159 | 150 / 157 |
| 8 x 16 | the check | 1,786 / 2,043 | 61 / 69 | 150 / 214 |
| 16 x 6, 7 s a hop | the check | 1,149 / 1,121 | 64 / 66 | 150 / 164 |
| 6 x 6, 27 s a hop, 2 chunks | the check | 256 / 281 | 117 / 113 | 150 / 157 |

The last row's result was known before the fit, but not used. The predictions assume the smaller tensors of a later commit.
The step of 8 x 16 is missed by 30%: its saves took 186 s against 90, and the cause is not isolated.

### The second fit

Shorter saves and the new routing made `plan` about 10% too low on goodput. The imbalance is now `3.3 * spread` replicas, and the cutoff waits 1.5 round trips.
Simulated with `benchmarks/round_trip.py`, 75 emulated minutes, one run each, with a stand-in model of width 32. Cells are predicted / simulated.

| Stages x replicas | Used for | Tokens/s | Round trip, s | Step, s |
|---|---|---|---|---|
| 12 x 8 | the fit | 816 / 933 | 97 / 103 | 150 / 159 |
| 24 x 5 | the fit | 471 / 441 | 198 / 195 | 168 / 170 |
| 12 x 8, whole passes | the fit | 778 / 777 | 258 / 339 | 216 / 251 |
| 8 x 16 | seen, not used | 1,753 / 1,665 | 64 / 62 | 150 / 150 |
| 16 x 6, 7 s a hop | seen, not used | 1,230 / 1,254 | 71 / 71 | 150 / 166 |
| 6 x 10, 27 s a hop, 2 chunks | seen, not used | 483 / 534 | 168 / 143 | 150 / 155 |
| 18 x 8, 19 s a hop | seen, not used | 581 / 546 | 198 / 208 | 174 / 184 |
| 10 x 11, churn and two cheaters | the check | 1,132 / 1,085 | 80 / 81 | 150 / 155 |
| 14 x 7, 23 s a hop | the check | 397 / 411 | 186 / 222 | 168 / 195 |

For the two swarms in [operating-point.md](operating-point.md#the-start-simulated) that run near saturation, goodput was within 5%, but steps were 40 to 50% too short, and
the round trip of 24 x 24 was 33% too short. `plan` does not model saves that a dispute holds.

## Calibration

When workers share cores, all their CPU time counts, not only the matrix products. `--calibration` measures it from the
report of a small [testbed](../docs/reference/testbed.md) run, with the same preset on the same kind of machines and network:

```sh
swarmpipe plan scenarios/scale/calm_4000.toml --calibration merged/report.json   # of scenarios/scale/calibration.toml
```

| Quantity | Measured as |
|---|---|
| GFLOP/s | The hops' FLOP over the CPU time of the forward and backward passes |
| CPU overhead factor | All other CPU time of the workers, over `plan`'s own estimate for a fast, unshared core |
| Share of a core | What a worker got, if it waited for a core longer than it ran; otherwise 1 |

The share assumes the calibration's number of workers on each machine. For twice as many, pass half of the printed share
as `--core-share`. Without `--calibration`, `--core-share` alone is too optimistic: by a factor of 3 on the [runs of 0.2.0](planning.md).

## Omitted bytes, and capped workers

`plan` counted only the offsets of audited updates. A check also downloads 32 tiles of each of an offset's three terms (50 MB at `20b`), and one pass in 100 is checked with an
offset of its own. With both, 46,400 tokens/s become 42,800 (projected), as an independent step budget had found. The flag rate was that of 4,008 workers whatever `--worker-count` said,
and the month's traffic was that of a worker that is always online.

A capped worker's hours came from the traffic of the uncapped swarm, but the few that are then online each move more bytes an hour. Two fixed-point iterations still projected 1.4 TB for a cap of
1.2 TB. A bisection over the minutes of a day gives 1.1 TB. It takes 12 estimates, or about 4 s.

## Why a short run sends half the planned hop bytes

`plan` takes 0.88 of a tensor's nominal size, and a short real run sent about half of that. The codec's entropy coder exploits repeated rows, and an untrained model's activations are nearly a function of the token.

| Measured sizes over the nominal one | Activations | Gradients |
|---|---|---|
| Untrained `small`, source code as bytes | 0.30 | 0.39 |
| Random bytes | 0.73 | 0.78 |
| Tokens that do not repeat in a microbatch | 0.99 | 1.01 |

A trained GPT-2 at 5.5 and 4.5 bits needs 0.85 on English and 0.61 on code, so `plan` keeps 0.88. The test of a real run now trains on random tokens, and expects the nominal size within 10%.

## The third check

`plan` now counts sketched proofs, thin contributions, each machine's share of its uplink, salvaged hops and the leader's moves. No constant was fitted to these runs.
They were simulated by `benchmarks/fleet.py` near 0ca043f7, one seed each, and the figures are of each run's second half. Cells are projected / simulated.

| Stages x replicas | GFLOP/s | Tokens/s | Error | With the run's tensor size | Step, s |
|---|---|---|---|---|---|
| 12 x 8: `emulated_deep.toml --calm` | 800 and 1,200 | 1,297 / 1,254 | +3% | +3% | 205 / 263 |
| 6 x 16: the same with `tile_rows = 8` | 800 and 2,400 | 3,968 / 4,248 | -7% | -2% | 195 / 217 |
| 22, 36 and 28: `emulated_wide.toml` | 2,400 | 11,419 / 14,096 | **-19%** | -9% | 177 / 169 |
| 4 x 20: `emulated_fleet.toml` | 800 to 24,000 | 7,200 / 7,539 | -5% | | 177 / 246 |
| The same with seed 2 | 800 to 24,000 | 7,200 / 9,681 | **-26%** | -23% | 177 / 193 |
| 12 x 8, with churn and a cheater | 800 and 1,200 | 1,190 / 954 | **+25%** | +25% | 210 / 336 |

The tiny model's tensors are 0.77 to 0.82 of their nominal size, against the 0.88 that `plan` assumes, which matters where upload limits.
Steps are too short in every run with few replicas or with moves: `plan` has the mean save, and a step waits for the slowest of all stages. The cause of the last row's error was not isolated.
`plan` deducts 28% from the fleet for imbalance, which is too much once the leader has moved replicas. The first seed agrees only because it lost work to late contributions.

Three faults of the emulation had hidden these figures. A replica compared its tiny round with the emulated uplink, so its hops took too large a share. Narrow tiles' optimizer states weighed three to five times too much.
Sketches, which keep their real size, exhausted the fetch budget of a tiny stage, and tile replays then waited for up to 400 s.
