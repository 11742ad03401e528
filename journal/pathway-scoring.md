# Calibrating path and update scores

## Problem

Path scores accused 11 of 32 honest nodes, and update scores caught 0 of 8 cheaters ([audit-policy.md](audit-policy.md)).
With so many false alarms, a score could raise an audit rate only fourfold.

All figures are measured on real swarms of 40 to 44 `tiny` workers in 4 stages, on four shared cores, with 30% of the
workers half as fast. Three runs of 110 s without audits or screens (gross cheaters, subtle ones, none) recorded every
loss and sampled tile, and the designs were compared on those. Other seeds then tested the choice.

## Paths

The ridge regression assumed that effects add and that noise is normal. Neither holds: a ruined path cannot get worse,
and losses have a long tail. Batches reach paths at random, so ranks within a lease step have a known distribution
whatever the losses are. The worst node above the threshold is named, its paths are removed, and the rest is scored again.

| Statistic | Largest honest score in 3 runs | Seconds to a score of 4.5: noise, cached, flipped labels | The first two at 10% of hops |
|---|---|---|---|
| Mean rank | 3.6 | 3.7, 4.1, 4.9 | 43, missed |
| Mean rank, minus 0.25 deviations | 2.7 | 6.8, 4.1, 4.9 | missed, missed |
| Share of outliers beyond 2.5 deviations | 3.4 | 3.7, 4.1, 2.2 | 18, 35 |
| Share of outliers beyond 4 deviations | 3.3 | 3.7, 4.1, 2.2 | 15, 9.6 |
| Both: minus 0.15, and beyond 4 | 3.3 | 3.7, 4.1, 2.2 | 15, 9.6 |

The product uses both, with a shift of 0.1 and a threshold of 4, over the last 2, 4 and 16 steps, at every step instead of
every sixth. The rank stays for small, steady effects, which probes show and no outlier does. No variant found skipped
layers, stale weights, scaled activations or any cheat on gradients, so the regression's "detections" of those were noise.

## Updates

The old score could not work: an honest tile's cosine with the held-out gradient has a median between -0.11 and 0.31.
Local steps have already followed the mean gradient. The rows of a weight gradient, though, are combinations of the
layer's inputs, so honest tiles share a column covariance wherever they point.

| Cosine of one `v_proj` tile | Honest: minimum; median by stage | Random, copied or zero: 90th percentile |
|---|---|---|
| With the held-out gradient | -0.78; -0.11 to 0.31 | 0.02 |
| With the sum of its peers | -0.81; 0.31 to 0.55 | 0.09 |
| Row covariance, with its peers' | 0.02; 0.38 to 0.61 | 0.04 |
| Column covariance, with the held-out gradient's | 0.01; 0.74 to 0.87 | 0.02 |
| **Column covariance, with its peers'** | 0.09; 0.86 to 0.94 | 0.03 |

The last also spares the referee a backward pass of the whole model. It cannot see a flipped sign, or an old gradient
that is submitted again.

At first one dissimilar tile raised an alarm for 8 steps. That gave 0 of 56 honest nodes in two runs with screens, but 2 of
28 without: one tile in step 1, and one in a stage after a cheater that sent noise. An alarm now needs two among 12 tiles.

## False alarms

| Runs with 16 cheaters, new seeds | Honest scores with an alarm | Honest nodes |
|---|---|---|
| Two with screens, one tile | 0 of 2,212 | 0 of 56 |
| One without screens, one tile | 16 of 1,232 | 2 of 28 |
| The same seed, two tiles | 0 of 756 | 0 of 28 |

No path score raised a false alarm in any of them. An alarm can therefore sample half of a node's updates.

## What scores gain

`python benchmarks/verification/scoring.py DIR`. The cheaters copy every update, send noise or a cached output on 10% of
hops, or randomize 30% of updates. Without scores, `audit_rate` is 0.03 instead of 0.02, which more than covers their
0.3 to 0.4% of compute. An unflagged cheater counts until the end of its run.

| Screens | Scores | Flagged | Mean seconds | Mean dishonest operations | Audit compute |
|---|---|---|---|---|---|
| on | no | 32 of 32 | 10.9 | 8.1 | 7.1 to 7.6% |
| on | one tile | 32 of 32 | 7.3 | 5.7 | 6.5 to 7.8% |
| off | no | 10 of 16 | 37.7 | 26.2 | 4.9% |
| off | one tile | 16 of 16 | 22.4 | 14.1 | 6.3% |
| off | two tiles, on a busier machine (27 steps against 44) | 15 of 16 | 28.8 | 13.8 | 8.7% |

**With screens, the gain is not real.** It looked like a third, but an alarm preceded only 3 of the 32 flags, and screens
caused all three. The rest is luck. Screens take one or two steps for these cheats, and a score needs as long.

Without screens, an alarm preceded 15 of 16 flags, and cheaters did about half as much. The budget is equal only for honest
nodes: alarms add audits of the cheaters, and these short runs are dominated by the audits of new keys. Each row without
screens is one run. So scores are a second line, for what screens miss or while a supervisor cannot screen every replica.

## A larger sample, and the cheat that needs scores

Fifteen real runs of `trust.toml` and `trust_calm.toml` had 632 honest workers and 62,041 scores, and no false alarm. That bounds
the rate at 0.47% of nodes in 240 s (95%). They share one seed, and so the order of the data. A run of months will have some alarms.

Screens replay the first 32 tokens of a sequence, so `noise_after_prefix` passes all of them while it ruins its paths. In three
simulated pairs with screens on, scores flagged 6 of 6 such cheaters, after 17 s and 22 operations. A third more replayed hops
without scores flagged 4 of 6, after at least 41 s and 42 operations. At 20% of its hops the gain vanishes: with about three hops a step, it has
too few bad paths. For the cheats that screens see, scores gained nothing, and `noise_activation` was even slower with them
(35 s against 14), which with six cheaters may be chance. The benchmark is now simulated, so that load does not change its result.
