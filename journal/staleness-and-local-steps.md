# Staleness, local steps and the step interval

**Problem.** The pipeline never drains, so gradients and averaged weights are both late. More local steps and a larger
`max_staleness` (K) use more of the work, but let replicas drift. All figures are emulated held-out nats a token on the
peer shape of `journal/optimizer.md`. Drift is the mean distance at a cut from a last-stage replica's local weights to its saved
weights, relative to the latter, in the down projection.

## Delay is the largest cost

Against 1.322 with a 0.8 s round trip, a 0.7 s averaging delay and 1 s steps:

| Change | Loss |
|---|---|
| Round trip 0.4 s | 1.266 |
| Averaging delay 0.35 s | 1.278 |
| Round trip 0.5 s, with 32% fewer tokens | 1.344 |
| Steps of 0.5 s, K = 6 | 1.339 |
| No delay at all (against 1.343) | 1.154 |

100 ms of either delay costs about 0.013, as much as about 10% of the throughput. So a queue should be just deep enough to
keep the uplink full. Steps shorter than the delays gain nothing: 1.2, 1.0 and 0.75 s gave 1.228, 1.206 and 1.210.

## K, with steps of 1.2 s

| Round trip | K | Batches that reach the first stage | Drift | Loss |
|---|---|---|---|---|
| 0.85 s | 1 | 71% | 1.3% | 1.202 |
| 0.85 s | 2 | 100% | 1.3% | 1.201 |
| 2 s | 2 | 75% | 1.7% | 1.329 |
| 2 s | 4 | 100% | 1.7% | 1.402 |

The last two rows use 1-bit offsets, which add 0.3 points of drift. I expected discarded batches to hurt. They are the
oldest ones, and dropping them is neutral or better. **K stays 2**, the smallest value that wastes no work when the
step interval follows the round trip.

## Local steps

`local_learning_rate` is the same in every row, and is divided among the updates of a step.

| `local_steps` | 1 | 2 | 4 | 8 | 16 | 4, at rate 0 |
|---|---|---|---|---|---|---|
| Drift | 2.7% | 1.7% | 1.3% | 1.0% | 0.6% | 0 |
| Loss | 1.453 | 1.247 | 1.201 | 1.187 | 1.234 | 1.609 |

Local steps move the weights by about 1%, yet gain 0.4. My reading is that they damp the few sharp directions in which a
delayed outer step oscillates. 8 was 0.01 to 0.02 better than 4 in most sweeps, which is near the noise. At 16 an update has
under two microbatches and some have none, so the effective rate falls. **The default is 4**, which halves the
signatures and headers of 8.

## The local rate has a stability limit

Rates of 5e-5, 8e-5 and 1.3e-4 an update gave 1.214, 1.319 and 1.591. The limit is set by the first stage, whose
gradients are a full round trip late: tripling its rate alone cost 0.26, while tripling the last stage's gained 0.02.
Hence `last_stage_rate_ratio`.

The first version weighted an update by `sqrt(min(hop_count, 16))` and had a rate per update. A faster machine, a
smaller microbatch or more local steps then crossed the limit: halving the microbatch of `tiny` moved it from 1.706 to 1.918.
Now the weight stops growing at 4 hops and the rate is per step, and the same change gives 1.670 against 1.687.

One setting per preset then trained at every shape tried. These runs predate the removal of the embedding's local steps:

| Shape | Hops an update | Steps | Tokens | Loss |
|---|---|---|---|---|
| `tiny`, 4 x 4 | 1 | 59 | 0.9M | 1.880 |
| `tiny`, 4 x 4 | 5 | 59 | 4.6M | 1.688 |
| `tiny`, 4 x 4 | 24 | 59 | 23M | 1.712 |
| `tiny`, 4 x 170 | 1 | 59 | 10M | 1.833 |
| `tiny`, 24 x 3, 4 s round trip | 4 | 74 | 3.5M | 1.455 |
| `small`, 6 x 12, 2 s round trip, a fifth of the replicas slow (nearby rates) | 2 to 10 | 60 | 12M | 1.216 |
| `medium`, 2 x 3 | 3 | 40 | 0.8M | 1.691 |

## Repeated on the final optimizer

The tables above predate 1-bit offsets, 4-bit contributions and entropy-coded activations.
[The next section](#the-sweep-of-020) has the repeated sweep, and both defaults stand:

- 8 local steps against 4 gave 1.173 against 1.160 with one seed, and 1.190 against 1.202 with another. The earlier
  advantage of 8 was noise, or has gone.
- K = 4 is again worse than K = 2 when the round trip is long, but by 0.03 instead of 0.07. K = 1 now costs 0.02 with the
  usual round trip, which is within the noise, and wastes 29% of the batches.
- Less drift is not better: the loss is lowest at 1.2 to 1.6%, and worst without any.
- With many replicas and a small window, a replica has too few hops for 4 local steps; see [token-efficiency.md](token-efficiency.md).

## The sweep of 0.2.0

Emulated: `small`, 4 stages of 3 replicas, standard-library bytes, 100 s at 45,600 tokens/s, and a step every 1.2 s that arrives
0.7 s after its cut. This is the shape of `scenarios/peer.toml`. Drift is the mean distance at a cut from a last-stage replica's
local weights to the saved weights, relative to the latter, in the down projection.

| `local_steps` | 1 | 2 | **4** | 8 | 16 | 4, at rate 0 |
|---|---|---|---|---|---|---|
| Drift | 3.4% | 2.1% | 1.6% | 1.2% | 0.8% | 0 |
| Loss | 1.383 | 1.229 | **1.160** | 1.173 | 1.212 | 1.526 |
| Loss, second seed | | | 1.202 | 1.190 | | |

| Round trip | `max_staleness` (K) | Batches that reach the first stage | Drift | Loss |
|---|---|---|---|---|
| 0.85 s | 1 | 71% | 1.6% | 1.176 |
| 0.85 s | **2** | 100% | 1.6% | **1.160** |
| 2 s | 1 | 1% | 1.4% | 1.396 |
| 2 s | 2 | 74% | 1.7% | 1.285 |
| 2 s | 4 | 99% | 1.7% | 1.313 |

The defaults are bold. 8 local steps are as good as 4, for twice the signatures. K hardly changes the drift, and admitting older
gradients does not help, so shorten the round trip instead of raising K. The emulator's step interval is fixed; a real leader
lengthens it instead of discarding batches. [The journal](optimizer.md) compares outer optimizers and bit widths.
