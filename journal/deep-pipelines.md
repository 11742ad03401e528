# The oscillating loss of deep pipelines

**Problem.** In the 4,000-worker run (`tiny`, 24 stages), the held-out loss rose and fell by about 0.1 between steps, and
once by 0.5. It dropped by 0.2 after the longest gaps between saves, so the oscillation also cost loss all the time.

**Method.** The emulator has that run's delays (a 7.4 s round trip, 108 steps of 8.4 s, saved 4.3 s after the cut), but 2
replicas and 33,000 tokens a step instead of 170 and 5M. It evaluates every step on 4,096 tokens. "Largest" and "sum" are
of the rises between consecutive steps, after the first six. One seed each; these are the `depth/*` lines of
`benchmarks/convergence/results.jsonl`, with fixed-rate 7-bit activations. Their names list changes from the preset's rates.

## Each change alone (emulated)

| Change | Largest | Sum | Final loss |
|---|---|---|---|
| None: outer rate 0.009, local rate 7e-4, `gradient_weight` 0.5 | 0.14 | 0.87 | 1.352 |
| Outer rate 0.0045 | 0.03 | 0.20 | 1.392 |
| The same, for block matrices only (the head's local rate doubles too) | 0.07 | 0.56 | 1.375 |
| Local rate 3e-4 | 0.16 | 1.49 | 1.438 |
| Local rate 1.4e-3 | 0.07 | 0.57 | 1.322 |
| Both rates about halved | 0.11 | 0.79 | 1.411 |
| `gradient_weight` 0.25 | 0.08 | 0.54 | 1.349 |
| Output and down projections at 0.17 times both rates | 0.07 | 0.52 | 1.331 |
| Look-ahead 0.7 | 0.23 | 2.18 | 1.447 |
| 12 warm-up steps instead of 2 | 0.16 | 1.03 | 1.352 |
| Embedding rate ratio 1.5 instead of 4 | 0.20 | 0.91 | 1.356 |
| Head rate ratio 0.7 instead of 2 | 0.13 | 1.08 | 1.388 |
| Query and key rate ratio 0.6 instead of 1.5 | 0.16 | 0.78 | 1.460 |
| 8 local steps, local rate 4e-4, last-stage ratio 4 | 0.17 | 1.54 | 1.405 |
| 4 stages instead of 24 (4 replicas, twice the tokens) | 0.06 | 0.55 | 1.392 |

**The cause is the ratio of the outer rate to the local rate.** An orthogonalized step has a fixed size, so with a late
gradient it overshoots in the sharpest directions. Local steps pull back in those directions. Halving the outer rate
removes most of the oscillation, and halving the local rate as well brings it back. Depth roughly doubles it; my
reading is that all stages correct the same error, and their corrections add up in the residual stream.

Wrong guesses: the manual's advice was to halve the *local* rate first, which is the worst response here. I also
suspected the short warm-up and the Adam steps of the embedding and the head; none of them matters. Look-ahead, meant to
compensate for delay, was the most harmful change. A `gradient_weight` of 0.5 gains 0.04 on the peer shape, and nothing here.

## Combinations (emulated)

All have `gradient_weight` 0.25 and a local rate of 1.4e-3, unless they say otherwise.

| Outer rate | Further change | Largest | Sum | Final loss |
|---|---|---|---|---|
| 0.009 | None | 0.06 | 0.35 | 1.327 |
| 0.009 | `gradient_weight` 0.12 | 0.03 | 0.20 | 1.370 |
| 0.009 | Residual ratio 0.4 / 0.1 | 0.07 / 0.04 | 0.31 / 0.26 | 1.307 / 1.303 |
| 0.009 | Output and down projections initialized at 0.4 times the scale | 0.05 | 0.41 | 1.319 |
| 0.009 | Embedding initialized at RMS 2, with rate ratio 10 | 0.09 | 0.50 | 1.300 |
| 0.008 | Residual ratio 0.2 | 0.03 | 0.16 | 1.316 |
| 0.007 | Local rate 2.4e-3 | 0.02 | 0.08 | 1.488 |
| 0.007 | Momentum 0.8 | 0.04 | 0.20 | 1.334 |
| 0.007 | 8 local steps | 0.06 | 0.37 | 1.307 |
| 0.006 | None | 0.03 | 0.14 | 1.364 |
| 0.006 | Residual ratio 0.4 | 0.04 | 0.16 | 1.359 |

Damping with the two rates alone costs final loss. A lower `residual_rate_ratio` recovers it. With four times the tokens:

| Outer rate | Local rate | `gradient_weight` | Residual ratio | Largest | Sum | Final loss |
|---|---|---|---|---|---|---|
| 0.009 | 7e-4 | 0.5 | 1 | 0.09 | 0.98 | 1.254 |
| 0.0045 | 1.2e-3 | 0.3 | 1 | 0.02 | 0.09 | 1.365 |
| 0.006 | 1.4e-3 | 0.25 | 1 | 0.04 | 0.10 | 1.287 |
| **0.007** | **1.2e-3** | **0.25** | **0.4** | **0.03** | **0.14** | **1.231** |
| 0.008 | 1.4e-3 | 0.25 | 0.2 | 0.04 | 0.22 | 1.213 |

The same factors take `small` at 24 stages from 0.11 / 0.98 / 1.233 to 0.07 / 0.40 / 1.214.

## Real swarms (measured)

96 workers in 24 stages on three 8-core virtual machines, for 600 s, with a 6.6 s round trip and about 300,000 tokens a step.

| Outer rate | Local rate | `gradient_weight` | Residual ratio | Steps | Tokens | Largest | Sum | Final loss |
|---|---|---|---|---|---|---|---|---|
| 0.009 | 7e-4 | 0.5 | 1 | 115 | 36M | 0.13 | 1.20 | 1.229 |
| **0.0069** | **1.2e-3** | **0.24** | **0.41** | 113 | 33M | 0.07 | 0.55 | 1.230 |
| 0.0069 | 1.6e-3 | 0.17 | 0.17 | 108 | 30M | 0.06 | 0.38 | 1.299 |
| 0.0052 | 1.35e-3 | 0.24 | 0.3 | 101 | 25M | 0.04 | 0.15 | 1.411 |

The last two runs shared machines with other experiments, so part of their higher loss is due to fewer steps and tokens.
The real gain is a factor of two, not the emulator's seven. Real steps vary in length and in tokens, which the emulator
does not model; I did not isolate that. No setting made the loss fall at every step.

## The choice

The bold row is the most damping that cost no final loss in a real run. `presets.get_default_rates` reaches it at 24 stages by
power laws from 4 stages, and stays there beyond 24. Only the two ends are tuned, and only for `tiny` and `small`.

Four stages keep their rates. On the peer shape (1.166), `gradient_weight` 0.3 with a local rate of 3.5e-4 gave 1.204, the same
weight with momentum 0.8 gave 1.185, and a residual ratio of 0.6 with an outer rate of 0.005 gave 1.168. `tiny` at 4 stages went
from 1.392 to 1.490 with the doubled local rate.
