# How many microbatches to keep in flight

**Problem.** 0.2.0 grew the window until a microbatch queued for 4 times its service time, which maximizes goodput. On
`scale_model.toml`, `queue_factor = 1` reached a lower loss (1.263 against 1.346, measured) with 35% less goodput, because it
made twice the steps. A fixed factor is wrong elsewhere: where links limit a swarm, a small one leaves them idle.

## Choice

The first stage's supervisor maximizes `goodput ** exponent / delay`, where the delay is a round trip and a save. If queueing
time grows like `u / (1 - u)` with the utilization `u` of the busiest stage, the maximum is where queueing is
`exponent * (1 - u)` of the delay. Both sides are medians that supervisors already have, so the controller needs no search.

Simulated as in [round-trip.md](round-trip.md), with all three mechanisms. Pairs are two seeds.

| Window | Tokens/s | Median round trip, s | Loss |
|---|---|---|---|
| Exponent 1 | 2,447; 2,510 | 127; 130 | 2.22; 2.21 |
| Exponent 1.5 | 2,654; 2,690 | 155; 161 | 2.20; 2.19 |
| **Exponent 2.5** | 2,821; 2,854 | 186; 201 | 2.18; 2.21 |
| Exponent 4 | 3,023 | 246 | 2.21 |
| `queue_factor = 0.6` | 3,082 | 246 | 2.20 |
| `queue_factor = 0.9` | 3,287 | 340 | 2.29 |

The optimum is flat: only the last row differs by more than the seeds do. The default gives up a quarter of 0.2.0's
goodput of 3,753 tokens/s. These runs have about 40 steps; a long run tolerates larger steps, and may prefer a larger window.

## Short passes (measured)

Each swarm had 11 two-core machines. "New" includes all other changes since 0.2.0, so the differences are not the controller's alone.

| Scenario | Version | Duration, s | Tokens/s | Median round trip, s | Final loss |
|---|---|---|---|---|---|
| `scale_model.toml`, one run each | 0.2.0 | 480 | 7,193 | 8.8 | 1.49 |
| | New | 240 | 4,669 | 6.7 | 1.68 |
| | New, deferred gradients and notices | 240 | 2,980 | 6.6 | 1.69 |
| | New, `queue_factor = 1` | 240 | 3,245 | 4.4 | 1.60 |
| | New, `queue_factor = 0.5` | 240 | 2,133 | 3.6 | 1.64 |
| `peer.toml`, three pairs | 0.2.0 | 150 | 43,625; 43,218; 44,604 | 0.9 | 1.064; 1.066; 1.078 |
| | New | 150 | 39,672; 37,498; 39,993 | 1.0-1.1 | 1.094; 1.101; 1.087 |

No variant reaches 0.2.0's loss on `scale_model.toml` in half its time. CPU pressure was 0.4 to 0.8, and there the automatic
window is too large: `queue_factor = 1` beats it. On `peer.toml` this build has 11% less goodput, for a cause that was not isolated.

## The exponent follows the critical batch

The fixed exponent of 2.5 caused the regression above. On `peer.toml` slowed four times it chose 216 microbatches where 0.2.0 had 73,
for 20% more goodput, twice the round trip and a loss of 1.97 against 1.79 (measured, one pair). A loss takes steps in proportion to
`1 + critical batch / tokens a step`, so the right exponent is that ratio. It is now limited to 1 to 5, and the delay counts at least `step_interval_s` for the save.

The two runs of `scale_model.toml` in the first paragraph put `tiny`'s critical batch near 20,000 tokens, which also gives the emulated run the 2.5 that was best there.
The growth with the parameters to the power 0.7 is a **guess** that meets a recalled published value at `20b`; `critical_batch_tokens` overrides it.

| Measured | 0.2.0: loss; tokens/s | New |
|---|---|---|
| `reference.toml` compressed to 140 s, 32 cores, three alternated pairs | 1.457, 1.345, 1.340; 27,400 to 36,900 | 1.245, 1.227, 1.239; 39,000 to 41,600 |
| `peer.toml` slowed twice, 200 s, one 8-core machine | 1.142, 1.148; 24,200 | 1.138; 25,000 |
| The same on a slower machine; and with an exponent near 3 on a third | | 1.142, 1.157; and 1.194 at 27,600 |
| `upload_bound.toml`, 150 s, one pair | 1.681; 7,140 | 1.528; 7,980 |
| The same at 6 bits in both | 1.819; 5,650 | 1.838; 4,650 |
| Half of `scale_model.toml`, 720 s against 360 s | 1.436; 3,520 | 1.46 to 1.58 in seven runs on two other machines, the last 1.484; 1,350 to 1,950 |

At equal bits the goodput is still 18% lower. Audits took 1.7 times the compute in that short run, and I suspect their fetches, but did not isolate them.

## Slow uplinks and short runs

On `upload_bound.toml` the window grew to about 90 microbatches, where 30 reach a lower loss. There were two causes.

- **Utilization counted only hops.** It read 0.5 on an uplink that was 90% busy, because averaging, state backups and fetches were
  more than half of the bytes. The send queue now measures its busy time. A replica reports that if a hop's upload takes longer than its passes.
- **The critical batch ignored the run's length.** A run that will train fewer tokens than the model has parameters now scales it by
  that ratio to the power 0.7, and the exponent may fall below 1. The power is reused from the model size, not fitted. The length
  comes from `total_steps` or `total_seconds`; runs without an end, with `initial_weights` or with `critical_batch_tokens` are unaffected.

Measured for 90 s, one run a row. Rows marked * had about 8 cores that other jobs also used, so compare them only with each other.

| Rule | Window, second half | Tokens/s | Steps | Final loss |
|---|---|---|---|---|
| Before*, two runs | 43 to 48; 83 to 94 | 5,177; 7,395 | 28; 28 | 1.870; 1.801 |
| `critical_batch_tokens = 8000`* | 41 to 61 | 6,497 | 33 | 1.718 |
| `max_window_size = 10`* | 30 | 5,074 | 40 | 1.669 |
| `max_window_size = 6`* | 18 | 3,118 | 38 | 1.852 |
| `queue_factor = 0.8`* | 5 to 8 | 1,997 | 42 | 1.970 |
| The run's length alone | 56 to 80 | 7,828 | 31 | 1.735 |
| **The run's length and all uploads** | 28 to 30 | 5,427 | 41 | 1.651 |

Counting all uploads on every replica was wrong: in a simulated 12 x 8 `emulated_20b.toml` without faults, it lowered the window from about 42 to 31,
although hops queue for the core there. With the condition, the window stayed within 1% of the old rule's in the seven steps simulated.

No window makes a step shorter than 2.1 s here. In the last row, state backups uploaded 406 MB and forward hops about 250 MB, so the bytes of each step are the next limit.

**Row prediction stays `small`'s default.** On `peer.toml` for 40 s, one pair ended at 1.553 with it and 1.551 without, at 34,930 and
38,732 tokens/s. Other jobs used some of the cores. That is a tie where the CPU is the limit, and it sends a quarter less where the uplink is.

## Against 0.2.0 (measured)

`benchmarks/headline.py` on 16 cores, alternated, with seeds 1, 2 and 3 on `peer.toml` and seed 1 on `upload_bound.toml`. Each run has its own schedule.
Times are interpolated between evaluations about 20 s apart. The runs are in `benchmarks/results/`.

| Scenario | Version | Final loss | Tokens/s | Seconds to the target |
|---|---|---|---|---|
| `peer.toml`; target: 0.2.0's final loss with the same seed | 0.2.0, 150 s | 1.064; 1.080; 1.054 | 47,022; 46,858; 45,626 | 149; 150; 149 |
| | 0.3.0, 150 s | 0.993; 1.078; 1.066 | 45,885; 44,960; 42,867 | 126; 149; not reached |
| `peer.toml`; target: 1.485 | 0.3.0, 50 s | 1.377; 1.393; 1.421 | 47,339; 43,048; 37,262 | 45; 44; 46 |
| `upload_bound.toml`; target: 0.2.0's final loss | 0.2.0, 180 s, on 7 cores | 1.523 | 7,407 | 176 |
| | 0.3.0, 90 s, the run of the previous table | 1.651 | 5,427 | Not reached |
| | 0.3.0, 90 s | 1.674 | 4,926 | Not reached |

On `peer.toml` the versions are about equal: the median time is the same, and one seed is 0.012 worse. **1.485 in 40 s is missed:** a 50 s run
reaches it, 12 times sooner than hivemind. The 40 s pair above missed it, but ran while other jobs used some of the cores.
**Half of 0.2.0's time on `upload_bound.toml` is missed.**

## The start (simulated)

The first window had the right size, but entered unpaced. A forward pass is a quarter of a hop and the first stage has half the blocks, so it entered at up to
eight times the capacity, while the audits of new nodes lowered that. Now a replica feeds half of what a successor sustains until it has its share, the
first window is the number in flight, and growth stops at the slowest stage's capacity. Pacing by the replica's own time was not enough, because of the smaller first stage.

| Swarm, with churn | Result |
|---|---|
| 24 x 20, the first 8 minutes | 165 gradients timed out before, and none after |
| 4,000 workers, the first 12 minutes | 42 timed out, against 8,000. Hops ran at 45% of the capacity, and false alarms held the second step to the end |
| 4 x 167, steps 5 to 9 | 87% of the nominal capacity, 5.3M tokens a step, about 10 Mbps of upload |
| 24 x 24, steps 10 to 12 | 79%, a round trip of 340 s, and 7.5M tokens a step when scaled to 167 replicas |

The last two have balanced stages and the audit rate of established nodes. Their steps are longer than the round trip requires: the stand-in model of width 32
raises false alarms, and each holds a save for up to four unscaled seconds.

## A slow tail (measured)

8 stages of 6 equal replicas, against the same with 2 more that are ten times slower, for 100 s. Routing already avoided them, but a save waits for its
screens, and they were screeners. A replica three times slower than the median is now the last choice of auditor.

| | Without the tail: loss; save, s | With it |
|---|---|---|
| Before | 1.621; 0.41 | 1.739; 0.86 |
| After, on two machines | 1.670; 0.48 and 1.631; 0.43 | 1.713; 0.45 and 1.631; 0.40 |

What remains is the first 20 s, in which the slow replicas' speed is unknown.

## Wrong guesses

- **The round trip alone as the delay** chose about 44 microbatches for 192 workers. A step also waits for its save, which a smaller window does not shorten.
- **A smaller window always removes queueing.** Updates and audits delay hops at any window. With churn and cheaters, an
  early controller shrank the window to 22-24 and goodput to 1,200-1,500 tokens/s (simulated). The present one held 73 (measured).
  As a precaution its target is now at least 0.4 of the service time; that bound has not been measured.
- **Utilization shows what the window causes.** With averaging on 4 Mbps and other processes on the cores, it stayed at 0.9 while the window fell from 68 to 8 and
  goodput from 22,000 to 5,500 tokens/s. The headroom is now scaled by the share of the load that is not hops, and the window held 40 to 45 (measured, one run each).
- **Utilization for each worker.** Workers that share a core each looked idle, so the measure includes the wait for the core.
