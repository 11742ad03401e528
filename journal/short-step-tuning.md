# Retuning the optimizer for short steps and discarded state

**Problem.** With sequence chunks, `emulated_20b.toml` takes about 110 steps of 13,000 tokens in 480 s. The defaults were tuned
for 33,000 tokens or more and 2-bit published tiles, while `20b` publishes 1 bit. A flag also discards the optimizer's state,
which cost 0.11 nats at the target swarm's rate of flags ([optimizer-state.md](optimizer-state.md)).

**Method.** Emulated with `benchmarks/convergence`: `tiny`, 24 stages of 8, microbatches of one sequence, 2 + 1 bits, bytes.
Seeds differ by about 0.02, and a difference at one seed repeats to about 0.005. One sweep changed each setting alone. Two
more changed 22 and 16 settings at once by random signs, in 80 and 52 mirrored runs, and fitted a linear model (standard
error 0.005 a setting). The second fit was nearly flat. All runs
predate the row prediction of activations, unless they say otherwise.

## The result

3,000 tokens/s, steps of 4.3 s, a round trip of 3.4 s, a save of 2.3 s. Two seeds that no sweep used.

| Steps with a discard | 0.2.0's settings | New defaults |
|---|---|---|
| None | 1.476, 1.452 | 1.395, 1.381 |
| 10% | 1.515, 1.487 | **1.405, 1.388** |
| 56%, as in the target swarm | 1.583, 1.567 | 1.458, 1.438 |
| 10%, English text, which no sweep used | 3.844, 3.827 | 3.684, 3.662 |
| None, text, 302 steps, one seed | 3.191 | 3.146 |
| 56%, text, 302 steps, one seed | 3.484 | 3.331 |
| 10%, with row prediction and 4.5 + 3.5 bits | | 1.417, 1.396 |
| 10%, about the shape of `scale_model.toml`, 85 steps, 2 + 2 bits | 1.516, 1.504 | 1.407, 1.398 |
| None, the shape of [deep-pipelines.md](deep-pipelines.md), 2 + 2 bits | 1.322, 1.338 | 1.290, 1.278 |

Discards now cost 0.06 instead of 0.11, and a run with them ends below the old one without. **Longer runs are worse:** over 302 steps of text
they cost 0.19 instead of 0.29, and the gain without them shrinks to 0.05. Discards remain the optimizer's largest open cost. The text rows
predate the higher embedding rate of large vocabularies. No real swarm has compared the two settings.

| One change undone, mean of two seeds | Cost |
|---|---|
| `gradient_weight` 0.244 instead of 0.42 | 0.026 |
| 0.2.0's initial scales and embedding rate | 0.023 |
| `lookahead` 0 instead of 0.5 | 0.017 |
| `depth_rate_ratio` 1 instead of 2.3 | 0.009 |

## Why a discard was expensive

I expected the lost momentum to be the cause. Much of it was the **1-bit published tile**. Error feedback needs the
least-squares scale, so a tile applies 64% of its direction at once and the rest in later steps. That is one more delay on top of the
round trip, and a discard loses the rest for good. `lookahead` publishes 1.5 times the direction and leaves the excess in the residual,
which cancels both effects. Earlier sweeps rejected it, always with 2-bit tiles, which apply 88% at once. It is still off for those.

One seed, from 0.2.0's settings, with 3,400 tokens/s and a round trip of 4.6 s:

| Change | 5% of steps discarded | 56% |
|---|---|---|
| None | 1.495 | 1.599 |
| Published tiles at 2 / 8 bits | 1.457 / 1.451 | 1.532 / 1.519 |
| Contributions at 8 bits | 1.467 | 1.563 |
| Outer rate 0.009 or 0.01 | 1.500 | 1.568 |
| `gradient_weight` 0.3, `lookahead` 0.3 / 0.6 / 1 | 1.456 / 1.463 / 1.479 | 1.548 / 1.525 / 1.517 |
| `gradient_weight` 0.5, `lookahead` 0.6 | 1.456 | 1.520 |
| `gradient_weight` 0.5, unbiased scale and no residual at all | 1.464 | 1.525 |
| `gradient_weight` 0.3, `lookahead` 0.6, residual decaying by 0.6 | 1.459 | 1.520 |

With the new defaults, 2-bit published tiles gain only 0.001. **The residual is nearly useless:** without it the loss is within 0.007,
and a block's state would shrink by a third. I kept it, because that was one seed of 110 steps, and the change alters a stored format.

## What failed

Against 1.495 above, or 1.599 where it says so.

| Change | Loss |
|---|---|
| Momentum 0.7 / 0.8 / 0.95 instead of 0.9 | 1.497 / 1.490 / 1.497 |
| `gradient_weight` 0.15 / 0.08: more averaging for the noisier steps, my first guess | 1.546 / 1.608 |
| Looking ahead by 0.7 along the momentum only | 1.581 |
| A higher rate in the *early* stages (`depth_rate_ratio` 0.4; 2.5 gave 1.455) | 1.594 |
| Local rate 5e-4 / 1.8e-3 instead of 1.2e-3 | 1.570 / 1.496 |
| 1 / 2 / 8 local steps, rates not retuned | 1.805 / 1.546 / 1.515 |
| The local rate following the schedule to the power 0.2 | 1.484, and nothing in the last fit |
| Separate local rates for the head, query and key, or output projections; a separate value rate | 1.492 to 1.510 |
| Decay over the last 30% / 70% / 95% | 1.496 / 1.503 / 1.536 |
| Exact activations; 8-bit offsets | 1.500; 1.485 |
| At 56%: local rate 6e-4 / 2e-3; half the head's rate | 1.619 / 1.641; 1.623 |

With the new defaults and 56%, an outer rate of 0.01 costs 0.009, so one setting serves every rate of flags. `update_bits = 2` costs 0.020,
and two local steps 0.037. I did not build a window of unaffected contributions; it needs promises 2 and 3 reworded.

## Against synchronous training

`tiny` in 24 stages, text, 100 steps of 32,768 tokens, one seed unless two are shown. The swarm has 32 replicas, a round trip of 0.75 steps and a
save of 0.5. The references use `torch.optim`, with the swarm's initial scales and rate ratios as their starting point.

| Trainer | Loss |
|---|---|
| Muon, best of 17 settings; with the swarm's former embedding ratio of 7 | 3.315; 3.401 |
| AdamW, best of 17 settings | 3.532 |
| Swarm, 0.2.0's settings | 3.658 |
| Swarm, embedding ratio 7 | 3.493, 3.497 |
| Ratio 7, with 8-bit tiles and exact activations | 3.449 |
| Ratio 7, with 2 local steps; with 1.8 times the local rate | 3.467; 3.437 |
| **Swarm, defaults** (embedding ratio 14) | **3.459** |

At an embedding ratio of 7 the gap to Muon is 0.09: half compression and half delay. The target of 0.02 is missed. Muon was still improving
with the embedding's rate, so the gap of 0.14 is a lower bound. Tuning the reference is what showed that a vocabulary of 1,024 needs a
higher embedding rate than bytes do. Doubling it gains the swarm 0.02 to 0.04 in three shapes, and doubling it again about 0.03 more. I took
one doubling, because no run was longer than 111 steps.

These replicas run 8 hops a step, and the rule assumes 16. Their updates weigh less, which a higher local rate repairs. A replica could
scale its local rate by its own hop count; I did not try that, nor error feedback for contributions, nor a growing step.

## What the operating point is worth

| Change from 1.495 | Loss |
|---|---|
| 2,400 tokens/s instead of 3,400 | 1.547 |
| A round trip of 3.5 / 5.5 s instead of 4.6 | 1.463 / 1.525 |
| A save of 0.7 s instead of 2.3 | 1.453 |
| Steps of 3.5 / 6 / 9 s instead of 4.5 | 1.519 / 1.527 / 1.663 |

Steps of 3.5 s lose, probably because K = 2 then discards batches.

## The emulated 20B run at 180e330

**With churn and cheaters, this version ends below 0.2.0's final loss in a third of the time.** The baseline is commit 24c517a, the
first that runs 0.2.0's pipeline and optimizer under emulation, for 1,440 s on two-core machines. This version is commit 180e330 with
`duration_s = 480`. Each decays its rate over its own duration. The runs overlapped on separate machines instead of alternating, and share one seed.

![Held-out loss against time and tokens](images/emulated-loss-180e330.svg)

| With churn and cheaters, three runs | 0.2.0's pipeline, 1,440 s | This version, 480 s |
|---|---|---|
| Final held-out loss | 1.467, 1.467, 1.525 | **1.439, 1.449, 1.460** |
| Tokens/s | 2,450; 2,408; 2,367 | 2,311; 2,235; 2,122 |
| Saved steps | 78, 76, 71 | 98, 97, 97 |
| Round trip in emulated seconds, median / p99 | 1,390 / 2,450 | 244 / 466 |
| Honest hops unpaid | 13.2, 15.0, 16.0% | 2.3, 2.8, 3.2% |
| Missing pairs | 9.6, 10.6, 11.0% | 1.0, 1.3, 1.6% |
| Optimizer states lost | 198, 202, 193 | 2, 8, 7 |
| Audits' share of compute | 3.8, 3.7, 3.8% | 5.8, 5.6, 5.5% |

- No run had a violation, an honest flag or dishonest credit. This version flagged each of the 6 cheaters that start within 480 s in at most 7.2 s.
- One run of 720 s ended at 1.349. Without faults, one run each: 1.448 at 3,753 tokens/s, against 1.409 at 2,538 tokens/s, which is 68% of the goodput.
- The gain includes retuned rates and initial scales. Before them, the new pipeline ended at 1.58 (one run).
- Runs of 100 steps overstate the gain of a long one, as [a later pair](delay-and-compression.md#a-long-run-against-020) showed. Both sides take 14 s a hop, so the faster [kernels](../docs/benchmarks.md) are not included.
