# The cost of a small hop

## Problem

`scenarios/long_run.toml` and its deep twin should reach the loss of 0.2.0 in half its time. They missed it by 0.04 and 0.45 nats, with two thirds and half of its goodput.
Their workers sleep for 17 to 35 times the CPU time of each job, so every job starts with cold caches. [A later section](#long-runs-of-040) has the final figures.

## Where the time goes

Measured with `perf` on 30 workers in 10 stages, on a loaded Zen 5. The compute thread spent 52% of its time in the interpreter, 21% in numpy, libc and the operating system, and 23% in our kernels.
A `tiny` hop has 45 million operations, or 0.2 ms at the bfloat16 peak. Its passes took 2.8 ms.

| A middle stage's passes, ms a hop | Before | After |
|---|---|---|
| Model | 1.4 | 0.7 |
| Codec | 0.7 | 0.5 |
| Hashes and signatures | 0.3 | 0.3 |
| Other bookkeeping, and the gradient's scale | 0.4 | 0.4 |
| **Total, measured;** the parts are its shares of profiler samples | **2.8** | **1.9** |

Those passes are now only a fifth of the swarm's CPU time. The event loops take half, in a flat profile whose largest item, five signature checks a hop, is 4 to 6%.
Both 0.2.0 and this version keep 8 cores about 80 to 90% busy, so the host limits these scenarios as much as the slowed workers do.

## Options

| Option | Result |
|---|---|
| **Record a pass's kernel calls, and run them from a table** | Chosen. It is derived from the interpreted pass and has its bits, so each audit compares the two. It excludes int8, whose passes also compute with numpy |
| **Hash each tensor and receipt once, and scale the gradient in one kernel** | Chosen. I measured these only together with the first |
| A block written in C | Not built. It would be a second implementation of the model |
| Huge pages for the heap; `SCHED_BATCH` | Passes took 2.51 and 2.56 ms, against 2.56 (a third of one swarm's workers each) |
| A codec without the search for references | Not built. The search is 3% of the thread's time |
| Codecs or signatures on another thread, or several passes in one job | Not built. They would only escape the testbed's slowdown |
| One local update a step instead of two | 11,690 against 11,827 tokens/s (one pair of 90 s) |
| A critical batch from the planned tokens, instead of those so far | Not adopted. Without that limit, 24 stages had 3,700 instead of 2,800 tokens/s in the first minutes, but steps of twice the tokens. By [the table](window.md#the-critical-batch), that gains nothing |

`tiny` also keeps 32 MiB of traces instead of 8, which held 22 of a first-stage replica's 50 or more.

## Rates and formats in 24 stages

Emulated with 3 replicas, 7.3M tokens in 388 steps, a round trip of 0.9 steps, and **one seed**. That is the deep twin's shape, and shorter than the 1,000 steps that other defaults were tuned on.
Unless stated, links have 7 + 6 bits, published tiles and updates 8, and offsets 4.

| Outer rate | Local rate | Other changes | Loss |
|---|---|---|---|
| 0.0129 | 0.00133 | The former formats | 2.814 |
| 0.0129 | 0.00133 | | 2.795 |
| 0.02; 0.008 | 0.00133 | | 2.916; 2.734 |
| 0.0129 | 0.0006; 0.0027 | The second has 4 local updates | 2.768; 2.863 |
| 0.0129 | 0.00133 | Momentum 0.7; 538 steps; 5.9M tokens in 666 steps | 2.755; 2.789; 2.772 |
| 0.009 | 0.0007 | `max_staleness` 4, one local update, 6.6M tokens in 777 steps | 2.726 |
| 0.008; 0.005 | 0.0008 | 1.6 times the ratios of embedding and head | 2.719; 2.780 |
| 0.008 | 0.0008 | A third of the weight decay; 15 warmup steps and a longer decay | 2.762; 2.758 |

Both rates now fall with the block count, by a third in 24 blocks. The [long sweeps](long-runs.md) used `query_key_norm` and did not need that, so such models keep their rates. I did not test whether the norms are the cause.
A long run with 8-bit contributions gets the wider links, published tiles and offsets. Their gain of 0.02 is near the noise of one seed.

Both choices hold in 1,000 emulated steps of 6,144 tokens, with 3 replicas in 24 stages and no faults (`python -m benchmarks.convergence.run`, 71d7d4c):

| Settings | Held-out loss, seeds 1 and 2 |
|---|---|
| The defaults | 2.707, 2.699 |
| Rates that ignore the block count | 2.741, 2.713 |
| The former formats | 2.732, 2.728 |

## Short runs of `small`

In `upload_bound.toml`, about 67 microbatches were in flight against a critical batch of 29, because the smallest window assumed uplinks that carry only hops.
Deducting a step's other uploads gave 79 steps instead of 53, and a loss of 1.336 instead of 1.375 (one run each; the rates fell by a tenth too).

Giving runs of up to 200 steps the rates and initial scales of 0.3.0 (fb9618f) showed no net gain, so it was removed. On `peer.toml`, single runs ended at 1.17 to 1.20 with the
long-run values, at 1.18 with the old scales, and at 1.12 with the old scales and rate, at unequal goodputs. On `upload_bound.toml`, parts of that set gave 1.339 to 1.343 against 1.336 to 1.343, and the whole set 1.340 to 1.360.
Tokens and steps there now nearly equal those of 0.3.0. I did not find the cause of the remaining 0.03 nats. On `peer.toml`, audits took 1.4 to 2.2 times the CPU time of 0.3.0 for each hop.

## Early recomputation

A notice used to precede each gradient, so that a replica could recompute its pass in idle time. Most traces are now kept. In a simulation of the calm `emulated_20b.toml`, goodput was
2,923 tokens/s with notices and 2,888 without, and the round trip 153 and 161 s. Two pairs with mixed speeds had 2 and 9% more goodput without. The mechanism is deleted; release 0.3.0 has its source.

## Long runs of 0.4.0

`scenarios/long_run.toml` trains `tiny` on text with 64 slowed workers in 8 stages and churn; `long_run_deep.toml` has 24 stages of three.
The goal is the final loss of 0.2.0 in half its time. **In 8 stages, this version reaches it on two of three machines,** and misses by 0.02 nats on the third. **In 24 stages it misses by 0.09 to 0.13.**

| Measured on three machines of 8 cores | 0.2.0, 2,800 s | 0.3.0, 1,400 s | This version, 1,400 s |
|---|---|---|---|
| 8 stages: final held-out loss | 2.783, 2.748, 2.744 | 3.086 | 2.678, 2.709, 2.764 |
| Tokens/s | 11,316; 11,981; 13,331 | 4,825 | 9,588; 9,155; 7,932 |
| Saved steps | 1,107; 1,137; 1,276 | 850 | 612; 561; 491 |
| 24 stages: final held-out loss | 2.729, 2.726, 2.703 | 3.104 | 2.862, 2.820, 2.818 |
| Tokens/s | 3,932; 4,562; 4,616 | 2,309 | 3,416; 3,856; 3,836 |
| Saved steps | 500; 579; 588 | 500 | 403; 447; 448 |

The command is `swarmpipe local --scenario FILE --output-directory DIR`, with `duration_s` as shown. This version is fb9618f with the embedding and weight decay defaults of 7944f86.
These are not three alternations: each machine ran 0.2.0 once and then this version, with one seed, and the first machine began with 0.3.0.
The cores were nearly saturated, and the hypervisor withheld 29% of their time in the run that ended at 2.764. [The journal](small-hops.md) accounts for the CPU time.

Short runs of `small` remain about 0.03 nats behind 0.3.0 at equal time. These alternated on one machine, with 16 cores for each scenario (`benchmarks/headline.py --scenario FILE --seed N`).
That commit gave short runs the rates of 0.3.0. Single runs with the present rates ended at 1.17 to 1.20 and at 1.34.

| Final held-out loss, seeds 1, 2 and 3 | 0.3.0 | fb9618f |
|---|---|---|
| `peer.toml` | 1.115, 1.123, 1.103 | 1.107, 1.160, 1.152 |
| `upload_bound.toml` | 1.315, 1.317, 1.320 | 1.345, 1.340, 1.360 |
