# What a `20b` replica pays for each step

[disk-wear.md](disk-wear.md) has the later figures for writes.

**Problem.** Steps fell from about 28 minutes to 200 s. Everything besides passes ran on one thread, mostly the compute
thread, so it stopped all cores. At 432 steps a day the writes of a step became about 1 TB a day.

**Method.** `benchmarks/real_stage.py`, middle stage, int8, 8 threads on 8 virtual cores of a Zen 5, one run a column.
The virtual cores seem to be pairs of hardware threads: work that takes 3.5 core-seconds on one takes 5.2 on four.
The benchmark now lets half a step's updates close during a round, so offsets have as many terms as in a swarm.

## Time

| Seconds | Before | Fused, on all threads | And updates in memory |
|---|---|---|---|
| Closing an update, four a step | 2.9 | 2.1 | 0.66 |
| Offset and local weights, five a step | 4.0 | 1.8 | 1.24 |
| **No pass can run, a step** | **32.8** | **16.6** | **8.4** |
| Hashing the candidate step, on another thread | 4.6 | 2.0 | 1.7 |
| Applying the commit, on another thread | 2.0 | 0.04 | 0.04 |
| Snapshot, on another thread | 13.5 | 8.8 | 9.2 |
| Core-seconds a step | 88 | 64 | 50 |

The changes were not run one at a time, but each row has its own:

- **Tiles on threads** (`model/tile_threads.py`). Python threads suffice, since a tile's kernels take about 1 ms. The
  int8 layers had to accept tiles in any order, and the saved step had to be read outside its lock.
- **One kernel for a sum of tiles.** Reading the saved step applied up to 31 updates, with two passes over the tile for
  each. `sum_tiles` keeps the values in registers across all terms, with the same roundings.
- **The offset was computed twice,** once for its hash and once for the load. So was each snapshot, to learn its sizes.
- **Each step was hashed twice,** as a candidate and after its commit, the second time under a lock that the event loop
  takes. A candidate whose update and root match the log now supplies its hashes.
- **Validating a 1-bit tile** needs only its scales.

| `sum_tiles`, one 1-bit term of 834M values | Core-seconds |
|---|---|
| A loop over the row in L1 for each term, vectorized by the compiler | 0.076 to 0.099 |
| Vector types, with bytes widened or shuffled; GCC 12 sends those through the stack | 0.10 to 0.21 |
| **Vector types, with a broadcast word and a shift for each lane** | **0.06 to 0.067** |

My first timings of that kernel mostly measured the page faults of joining the payloads, in a process without the
worker's `malloc` settings.

**Roofline.** Closing an update moves 10.4 GB (the norm, the encoding, clearing), and a load 8.5 GB (a snapshot, 16
published and 4 local updates, the weights). That is 84 GB a step, or 2.1 s at a desktop's 40 GB/s, so 8.4 s is four
times the roofline. On one core, a load takes 1.6 s for the saved step, 0.7 for the offset, 0.4 to subtract it and 1.3 for
int8 quantization: arithmetic is the limit. Not built: AVX-512 in `sum_tiles`, and quantizing without the 512-row copy.

## Writes

| GB a day at a step every 200 s | Before | 30 GB limit | 16 GB limit |
|---|---|---|---|
| Local updates | 720 | 0 | 720 |
| An aggregator's inputs and states | 115 | 4 | 115 |
| Published updates | 45 | 45 | 45 |
| Snapshots (every 16, now 32 steps) | 90 | 45 | 45 |
| **Measured, without audits** | **971** | **95** | **926** |

Large blobs now stay on the heap within a budget that follows the machine's memory. When a step is saved, its tile samples are
final, so the supervisor names the checked tiles and replicas release the others, instead of holding all for five steps.

**The target of 100 GB within 12 GB of memory was missed, and I see no way to it with these updates.** An offset is defined by the updates
that it sums, and a forward pass is audited with its offset. An update therefore lives until the last hop that began with
it has been submitted: three to four steps, measured as 6.4 GB. The accumulator, two executors, open passes and an audit
take the 12 GB. Fixed budgets of 2.4, 1 and 0.25 GB all got the process killed by a 12 GB cgroup. With no budget and one
`malloc` arena instead of one for each tile thread, the peak fell from 12.9 GB (7 steps) to 11.4 GB (3 steps), and a 3-step run
finished under the cap. A longer one has not been tried. Without updates in memory, passes stop for 13 to 14 s a step.

| Option | Effect | Why not |
|---|---|---|
| `update_bits = 2` | Halves the updates; all fit in 17.8 GB | 0.020 nats, or about 14% more tokens (emulated, two seeds) |
| `local_steps = 2` | Halves them | 0.037 nats |
| A snapshot every 64 steps | 22 GB a day | Each load would read 1.7 GB more, from a page cache that is already short |
| The saved step in memory | Any snapshot interval | 3.3 GB |

A sampled update is written with every update that its offsets sum, about 5 GB. At the 2% floor that is about 190 GB a day
(projected), on any machine. Storing the offsets, and of their terms only the tile that the audit will check, would take a
fifth of that. The sample would then have to name that tile. Not built.

**Reads.** Under the cap, Linux stopped reading ahead in the mapped files: 5.3 million major faults in three runs that
never finished. With `MADV_SEQUENTIAL`, a run had about 10,000.

## Small stages

An earlier run had suggested a third less goodput than 0.2.0. With the shape of `scenarios/peer.toml` on 7 shared cores, alternated, in bf16:

| | 0.2.0 | New |
|---|---|---|
| Held-out loss after 150 s | 1.094, 1.095 | 1.049, 1.117 |
| Steady tokens/s | 34,800, 38,100 | 33,500, 29,300 |
| Event loop, local updates, averaging and saving, % of the cores | 21, 5.0, 4.5 | 21.5, 5.4, 5.1 |
| Audits, screens, % of the cores | 1.5, 0.6 | 1.4, 0.8 |

The shares are equal, and the runs differ by more than the versions. One later pair, with int8 and the slower activation
codec, gave 1.119 against 1.099, and 27,800 against 39,700 tokens/s. With 12 `tiny` workers on two cores, the new version was
worse (2.16 against 1.95 after 50 s). A worker on a saturated shared core measures a utilization of 0.87, so flow control
kept a queue of 1 s, and steps took 1.9 s instead of 1.3. Scaling idle time by the thread's share of its core gave 2.13 against 2.02,
which is too little evidence to change flow control.

**Screens** were left as they are. A `20b` screen takes 0.2 core-seconds. The one at each cutoff is what keeps a constant cheat out of a save, and the
random ones are the only ones that a cheater cannot predict, so neither can replace the other.

## The time without passes, again

The target was the roofline of 2 s a step. It fell from 18-25 s to [10-19 s](#whole-steps-of-040), nearly all because a step now has three loads instead of five. **A load is no faster:** it takes 2.6 to 5.6 s, against
2.6 to 3.6 in 0.3.0, with half as many published updates again to apply. A hop takes 4.3 to 16 s across the same instruction sets, so the emulation does not lengthen loads with `hop_s`.

| Seconds on an idle machine | One thread | Eight threads | Eight, with payloads joined by numpy |
|---|---|---|---|
| Summing an offset | 0.7 | 0.6 | 0.6 |
| Reading the saved step through 23 updates | 2.3 | 1.0 | 1.8 |

The interpreter lock is the limit. A tile's payloads are copied into one buffer under it; numpy releases it for each copy, but 46,000 handovers cost more than they gain. The next step is one native call for a whole load, which takes lists of buffers and
uses the kernels' thread pool. A load has 4.4 core-seconds of work, so that would give about 1 s a load, and 3 to 8% more goodput (computed).

## Whole steps of 0.4.0

`python -m benchmarks.real_stage --thread-count 8 --kernels NAME --directory /var/tmp` runs the production trainer of a middle stage through a whole step, with its codecs,
local updates and averaging, and charges audits and snapshots at the preset's rates. It has no network and never waits for work, and 12 hops await their gradients.
`benchmarks/real_stage_baseline.py` computes that rate for 0.3.0 from four hops and one step. The versions alternated three times on Zen 4 virtual machines with 8 cores, so compare only within a column.

| Kernels | AVX-512 with bf16 (a00c50b) | AVX-VNNI (6c57b3e) | AVX2 (a00c50b) |
|---|---|---|---|
| Tokens/s | 355, 401, 384 | 314, 372, 387 | 173, 153, 182 |
| Tokens/s of 0.3.0 | 247, 251, 254 | 209, 261, 236 | 112, 115, 131 |
| Ratio of the means (range of the pairs) | 1.52 (1.44-1.60) | 1.52 (1.43-1.64) | 1.42 (1.33-1.55) |
| Seconds of a step in which no pass can run (0.3.0) | 4.8-6.3 (8.8-9.7) | 4.8-4.9 (8.2-8.9) | 5.4-8.0 (9.4-14.3) |
| Peak memory without page cache, GB; during an audit | 10.5; 12.0 | 10.4; 12.3 | 10.1; 11.4 |

The gain includes two local updates a step instead of four. At 3663c7d, one AVX-512 run wrote 89 GB a day within 12.0 GB; 0.3.0 wrote about 270.
`plan` and `[emulation]` take their costs from another AVX-512 run. Zen 4 lacks AVX-VNNI, so that column has the same 256-bit instructions in their AVX-512 encoding. No Intel or Arm CPU was timed.
In emulated runs, int8 costs 0.0015 nats against bf16 in `small`, and [6-bit traces](kept-activations.md#the-loss-after-1000-steps) cost 0.000 ± 0.009 after 1,000 steps of `tiny`. No wider model was compared.
