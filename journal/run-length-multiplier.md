# Why the token multiplier rises with the length

**Problem.** The multiplier was 1.7 at 1,000 steps and up to 2.15 at 4,000, and the real run has 50,000 or more. The goal was 1.5 at every length.
**It is missed, and the optimizer is unchanged:** no change that promise 4 allows gained enough for its cost.

**Method.** Every figure is emulated with `benchmarks/convergence/fast`, whose `results.jsonl` has each run and its settings. The model has 8 stages, width 64 and 0.56M parameters,
with the formats, delays and faults of `20b`. The corpus is Linux's C source, of 318M tokens, so no run repeats one. Steps of 10,240 tokens have 8 replicas, and those of 2,560 have 4.
Cells are held-out nats of one seed, unless they list more. Pairs of seeds differed by 0.000 to 0.015, and the runs of 16,000 steps suggest a deviation of 0.015.

## The emulator

The production emulator needs 1,600 core-seconds for 1,000 steps. The C++ copy needs 320. It rounds to bfloat16, recomputes every forward pass, and has the codecs' distortion without their bytes.
On English it ends at 2.689 and 2.687 with a feed-forward width of 192, and production at 2.725 and 2.704 with 176. Both references end at 2.604.
After 60 steps in two stages, six seeds of the copy were 0.03 ± 0.015 above production's. I did not find out whether that is chance, so the copy is validated only to about 0.03.
The runs below quantize the sum of a replica's updates to one offset. Production and the copy now quantize each update.

## Three causes

| Tokens a step | Steps | Tokens a parameter | Swarm | Reference at half and at all of these steps | Multiplier | Without flags |
|---|---|---|---|---|---|---|
| 10,240 | 1,000 | 18 | 2.031, 2.031 | 2.084, 1.948 | **1.52** | 2.015, 1.40 |
| 10,240 | 4,000 | 73 | 1.831 | 1.849; 1.810 at 2,800 | **1.71** | 1.813, 1.47 |
| 2,560 | 4,000 | 18 | 2.042, 2.034 | 2.059, 1.943 | **1.77** | 2.011, 1.50 |
| 2,560 | 16,000 | 73 | 1.853 | 1.849, not run | **2.06** | 1.834, about 1.75 |

The references of the last two rows have 0.6 times the rule's rate, and do not normalize each hop's gradient. The rate gained 0.012 in one run. The other change gained 0.015 in one and 0.001 in another, so it may raise the first two multipliers by up to 8%.

1. **The earlier 2.15 repeated tokens.** The Go corpus has 32.8M, and that swarm took 41M. Its references took at most 32.8M. I did not measure what the repetition cost. The copy refuses such a run.
2. **A fixed model's curve flattens.** Doubling the reference's tokens gains 0.137 nats at the first row's loss, and 0.080 at the second's. The gap in nats shrinks more slowly than that.
   Flags cost 0.016 nats in both rows, which is 9% of the tokens and then 16%, and is most of the rise between them. The real run has 20 tokens a parameter, so I do not expect this part there.
3. **At equal tokens, four times the steps cost 16 to 20% more.** The reference gains nothing from the smaller steps here, and the swarm loses a little. Flags are the largest part that I could name.
   These steps are a twelfth of the critical batch or less, and a token's row gets 2.5 samples in each. `20b` has about one critical batch and 150 samples, so I expect the first row to be nearer to it. No run shows that.

## Ablations

| Change, in steps of 2,560 tokens | 4,000 steps | 16,000 steps |
|---|---|---|
| None | 2.042, 2.034 | 1.853 |
| No flags | 2.011 | 1.834 |
| Exact updates, offsets, contributions and published tiles | 2.029 | 1.845 |
| Exact activations and gradients | 2.033 | 1.872 |
| No delay and no lookahead, at the same rates | 2.041 | 1.887 |
| Half the outer rate, at the same total decay | 2.039 | 1.865 |
| `momentum` 0.95 with `gradient_weight` 0.2 | 2.055 | |

I expected the noise of the links to be a floor that grows in importance, the rate to be too high for a long run, and small steps to need more momentum. None of the three showed.
Exact links cannot do harm, so that cell measures the noise of these runs. At 1,000 steps of 10,240 tokens, 1.8 times the weight decay cost 0.012, and a transposed down projection gained 0.003.

## Flags

The default is a flag in 2.8% of a stage's steps, as with 4,000 workers. Here it is 10%, as with 10,000. A cheater that is caught before its first saved step discards nothing, so both rates are upper bounds.

| After a flag | 1,000 steps of 10,240 | 4,000 steps of 2,560 |
|---|---|---|
| All state is discarded | 2.060, 2.060, 2.071: a multiplier of 1.80 | 2.128 |
| Four cohorts have one momentum each, and one is discarded | 2.046, 2.060, 2.057: 1.72 | 2.107 |
| A warmup of 6 steps; of 8 | 2.078 | 2.113 |
| The preconditioners restart from the identity, with the weight of 10 steps | | 2.155 |
| Adam's denominators have a floor of 0.3 times the tile's mean square: head; embedding; both | 2.068; 2.062; 2.072 with a decay of 0.98 | 2.091 with both |
| *Forbidden:* the residual stays | | 2.122 |
| *Forbidden:* the momentum stays | | 2.084 |
| *Forbidden:* the preconditioners stay, without a warmup | 2.057 | 2.097 |
| *Forbidden:* the embedding's denominators stay | | 2.131 |
| *Forbidden:* all second moments stay, without a warmup | | 2.042 |
| *Forbidden:* everything stays | | 2.020 |

- **With small steps, the second moments matter more than the momentum.** They are not linear in the contributions, so no partial sum can remove one node from them.
- **Cohorts recover a fifth of the cost:** 0.015, 0.000 and 0.014 nats in three seeds. That is 5% of the tokens at 10,000 workers, and by proportion 1.5% at 4,000. They make a state 2.7 times as large, and an audit would need a verified sum for each cohort.
  The aggregator and the auditor of a tile see all cohorts, so their flags would still discard it. I did not build them for that gain.
- The floor and the longer warmup each helped at one step size and hurt at the other.
- **A cheaper proxy failed.** In 4 stages and 1,500 steps, losses ranged from 2.45 to 2.93, according to when the model learned to copy from its context.

## The critical batch

| Tokens of the run | 2,560 | 5,120 | 10,240 | 20,480 | 40,960 | 81,920 tokens a step |
|---|---|---|---|---|---|---|
| 2.6M | 2.458 | 2.411 | 2.584 | | | |
| 6.1M | | | 2.138 | | | |
| 10M | 2.038 | 2.010 | 2.031 | 2.078 | 2.156 | |
| 41M | 1.853 | | 1.831 | | | 1.919 |

A run with steps of `B` tokens needs `D * (1 + B / critical batch)` tokens. Each large step is compared with the interpolated run of 10,240 that has its loss. Rates follow the rule, which ignores `B`.

| Loss | `D` | Critical batch | Over the root of `D` | Published, for synchronous AdamW |
|---|---|---|---|---|
| 2.156 | 4.4M | 30,000 | 14 | 113,000 |
| 2.078 | 6.0M | 30,000 | 12 | 131,000 |
| 1.919 | 17M | 59,000 | 14 | 211,000 |
| `20b`, extrapolated | 200B | 4.5M with the published exponent, 6.0M with 0.5 | | 16M |

The published fit is `0.0471 * D ** 0.462` sequences of 2,048 tokens (arXiv 2505.13738, read in third-party notes, and fitted on far larger runs). The swarm has a quarter of it.
That is plausible, since a gradient takes about 2.5 steps to act. The rule's `12 * sqrt(trained tokens)` gives 5.4M at that run's midpoint, so **the rule and `plan`'s window stay.**
The extrapolation still spans four orders of magnitude.

## Next

[A later study](half-the-time.md#what-a-discard-costs) found that with steps of 10,240 tokens the first moments cost more than the second, against the second item.

1. Grow the model, the steps and their size together: widths 64, 128 and 256 at 20 tokens a parameter. Only that series can show the trend toward `20b`. The largest run takes about 12 core-hours.
2. Keep the second moments for each cohort too. They are small, and that might double the gain of cohorts.
