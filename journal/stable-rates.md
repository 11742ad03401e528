# Rates that follow the delay and the vocabulary

**Problem.** With `max_staleness = 14`, the held-out loss of 10,008 workers swung by up to 1 nat, and the run paused itself ([K60](bugs/0.6-K60-loss-oscillates-under-delay.md)).
On bytes, the loss of `tiny` stalled or rose in the first 40% of a short run ([K85](bugs/0.6-K85-rates-too-high-for-bytes.md)).

**Method.** Every figure is emulated, in nats of held-out loss, with **one seed** unless stated. Unless they name the production emulator, they come from `benchmarks/convergence/fast`, whose `stable_rates.jsonl` has their settings and curves.
The model is `tiny` with a feed-forward width of 192. A "rise" is the largest excess of a saved step's loss over the lowest before it, on 16 sequences that a patched copy evaluated, or on 64 in the production emulator.
Runs of 65 steps vary by about 0.07 between neighbouring settings, because they learn to copy from the context at different times. The rule was chosen on Rust, English and the Python standard library, and checked on Go.

That emulator used to recompute every forward pass with newer weights. It now keeps traces, as production does. All of its `results.jsonl` predates that, and corresponds to `recomputing_replica_count = 8`.

## The delay

An outer update has a fixed RMS, whatever the gradient's size. In a sharp direction the weights therefore overshoot until the opposite gradient arrives, and oscillate by the rate times the delay.
The leader makes a step last at least `(1.5 * round trip + save) / K`, where K is `max_staleness`. With a save of half a step, and a step more for accumulating and holding, the first stage's delay is at most
`(K - 0.5) / 1.5 + 1.5` steps, which is nearly proportional to K + 2.

**The rule:** with `r = (K + 2) / 4`, r steps share the rates of one step of a run that is r times shorter. The weights then move as far during one delay as in that run at the default K, on which the rates were fitted.
It has no fitted constant. Through the exponent of the length, the outer rate falls by `r ** -0.8` in short runs and by `r ** -0.7` in long ones. An earlier trial had fitted -0.75.

| Rust bytes, 4 stages, 300 steps, a round trip of 7; multiples of 0.6.0's rates | Rise | Loss |
|---|---|---|
| 1 | 0.31 | 1.746 |
| Outer 0.3 | 0.07 | 1.586 |
| Both 0.3 | 0.13 | 1.498 |
| Outer 0.18, and local 0.6; 0.18 | 0.02; 0.10 | 1.643; 1.640 |

The rule gives 0.21 and 0.16 there. It allows for a round trip of 9, and errs towards a smooth curve. These checks used delays and vocabularies that it was not chosen on:

| Run | Rise: 0.6.0; the rule | Loss: 0.6.0; the rule |
|---|---|---|
| Go, 512 tokens, K = 6, a round trip of 3.7, 300 steps | 0.16; 0.09 | 2.363; **2.269** |
| Go, 2,048 tokens, K = 14, a round trip of 9, 300 steps | 0.21; 0.13 | 3.080; **3.003** |
| Production emulator: Go bytes, width 32, 8 stages, 200 steps, K = 4, a round trip of 2.3 | 0.28; 0.07 | 2.418; **2.389** |
| The same with K = 8 and a round trip of 5 | 0.58; 0.06 | 2.647; **2.522** |
| The same with K = 16 and a round trip of 10 | 1.45; 0.14 | 2.902; **2.722** |

The rows on bytes and 512 tokens include the vocabulary's limit. **The rule is worse** in two cases:

| Run | Rise: 0.6.0; the rule | Loss: 0.6.0; the rule |
|---|---|---|
| Go, 2,048 tokens, K = 14, but a round trip of only 0.85 | 0.11; 0.05 | **2.775**; 2.850 |
| Production emulator: Python bytes, only 60 steps, K = 14, a round trip of 9, three seeds | 1.30, 0.79, 0.25; 0.10, 0.06, 0.06 | **2.469, 2.474, 2.468**; 2.507, 2.521, 2.493 |

A first version applied the minimum of 100 steps after dividing by r. Its rate was a quarter lower in those three runs, which ended at 2.54 to 2.55.

**Not chosen: a rate that follows the measured round trip.** It would cost nothing when a large K goes unused. But the leader would change the rates of existing runs, and a fault that delays gradients would move the schedule.

## The vocabulary

The rates were fitted on 1,024 tokens. On the same English text, a byte has half the loss of such a token (1.71 against 3.36), so a step has less to gain, while an oscillation of the logits costs as much.
That predicts the direction, and the first two rows confirm that the vocabulary decides it and not the text. **The size of the factor is a fit:** `(vocabulary_size / 1024) ** (1 / 3)`, or 0.63 for bytes.

| Both rates times | 1 | 0.6 or 0.63 | 0.5 | 0.4 |
|---|---|---|---|---|
| English, 1,024 tokens, 300 steps | **3.359** | | 3.393 | |
| The same text as bytes | 1.710 | | **1.684** | |
| Rust bytes, 300 steps | 1.323 | **1.292** | | |
| Rust bytes, 500 steps of 16,384 tokens | 1.208 | **1.180** | | 1.184 |
| Rust bytes, 5 stages, 65 steps of 61,440 tokens, as in `release.toml` | 1.837 | **1.683** | 1.702 | |
| Python bytes, 24 stages, 55 steps of 8,192 tokens, as in `pilot.toml` | **1.859** | 1.888 | 1.962 | |
| Python bytes, width 256, 65 steps of 12,288 tokens | **1.509** | 1.575 | | |
| The same with 2 local steps instead of 4, and another seed | **1.568** | 1.613 | | |

I had planned a square root, since a token of 1,024 has 2.1 bytes, and a factor for every model. The runs of 65 and 55 steps refuted both. Deep and wide models already have lower rates, and lose when they fall further.
So the factor is an **upper limit**: it changes nothing from a width of 114, and 5% in 24 blocks. The last three rows also have few tokens, so I have not shown that the shape, and not the length, is their cause.

| The check, on Go bytes | Seed 1 | 2 | 3 |
|---|---|---|---|
| The shape of `release_long.toml`, 1,250 steps of 16,384 tokens: 0.6.0's rates | 1.445 | 1.453 | 1.469 |
| The rule | 1.416 | | |
| **The rule with 85% of the steps** | **1.429** | **1.449** | **1.438** |
| The shape of `release.toml`: 0.6.0's rates; the rule | | 2.260; **2.048** | 2.264; **2.036** |

A real long run has about 35M tokens instead of 20M, and an earlier emulation of 25M on Rust gained only 0.010. So the goal of 85% is met here, and may not be there.

I expected the head to be the cause, since frequent bytes make its curvature high. No single matrix is. In the run of 500 steps, against 1.208:

| Change | Loss |
|---|---|
| 0.4 times the head's rates; those of queries and keys | 1.199; 1.189 |
| 0.6 times the outer rate, with 4 times the embedding's ratio | 1.194 |
| Both rates times 0.6 | 1.180 |
| That with half the head's ratio and twice the embedding's; half that of queries and keys; 0.4 times the weight decay | 1.185; 1.190; 1.178 |

## Recomputed passes

A machine with little memory recomputes a pass with newer weights than the later stages saw. These runs have the formats of `20b`, 4 stages of 8 replicas, a round trip of 1.29 steps and a save of 0.9, which exceed what `plan` projects.

| Replicas that recompute every pass | None | 2 of 8 | All |
|---|---|---|---|
| Rust bytes, 500 steps, 0.6.0's rates | 1.235 | | **1.378** |
| The same with the rule | 1.231 | 1.236 | 1.264 |
| Rust bytes, 350 steps: 0.6.0's rates; the rule | 1.316; 1.309 | | **1.417**; 1.342 |
| English, 1,024 tokens, 500 steps; the rule changes nothing | 3.053 | 3.017 | 3.016 |

So the cost came mostly from the rates that were too high for bytes. It fell from 0.10 to 0.14 nats to 0.03 if every replica recomputes, and to 0.005 if a quarter do. With 1,024 tokens there was none.
I added no rule for it. A lower local rate for such a replica would have to be known to its auditors, which changes the protocol. Wide models were not measured.
