# The gain of experts at several sizes

**Problem.** No run of [a mixture of experts](experts.md) had the swarm's delay, codecs and flags, and `plan` needs its **token ratio**: its tokens over those of a dense model of the same total size, for the same loss.

**Method.** Emulated with [the C++ copy](run-length-multiplier.md#the-emulator), which is checked against production only to about 0.03 nats. It balances the loads over 128 tokens, and computes inactive experts too, so it compares operations and not time.
Runs have 24 stages of 8 replicas, 1,000 steps, 16-row tiles, and the formats, delays and faults of `20b`. The corpus is Java source, on which nothing was tuned, and no token repeats.
Both models have the same width, and a feed-forward width of three times that. The mixture uses 4 of 16 experts. Operations include attention and the head. No GPU was available for larger sizes.

## The same width

| Width | Parameters | Tokens | Dense, 600 steps | Dense | Experts | Token ratio | Operations a token | Fewer operations for the loss |
|---|---|---|---|---|---|---|---|---|
| 32 | 0.39M | 7.7M | 2.426 | 2.262, 2.271 | 2.245, 2.247 | 0.94 (0.93, 0.95) | 66% | 1.6 times |
| 64 | 1.4M | 15M | 1.742 | 1.651 | 1.643 | 0.95 | 59% | 1.8 times |
| 96 | 3.1M | 23M | not run | 1.434 | 1.441 | 1.04 | 55% | 1.7 times |

The ratio extends the dense model's slope between its two lengths, and width 96 borrows that of width 64. A difference of 0.01 nats between seeds moves it by 0.03 to 0.06. The larger models have fewer tokens for each parameter: 20, 11 and 7.

**The gain in operations is flat at about 1.7, within the noise,** because the ratio rises as the share of the operations falls. That is also my extrapolation for the same width.

I expected a ratio near 1.3, as in earlier synchronous runs. It seems to depend on the depth or on the text: it is 1.10 in 8 stages on C source, and about 1.4 in [real swarms of two stages](experts.md#real-swarms) on English.
A deep and narrow model may not use all of its feed-forward weights in so few tokens, so these ratios are probably too favourable.

## Routers and their settings

No router collapsed. On held-out text, every expert of every stage took between 0.3 and 2.2 times the mean load. I did not measure how often two replicas route a token differently. The losses above include that drift,
since each replica has its own local weights, and the backward pass routes again with newer ones.

| 8 stages, width 64, C source, one seed | Loss | Loads over the mean |
|---|---|---|
| Dense | 2.031 | |
| `balance_weight` 0.01 | 2.051 | 0.55 to 1.67 |
| `balance_weight` 0.05 | 2.061 | 0.88 to 1.18 |
| 0.05, with 0.3 times the router's rate | 2.068 | 0.89 to 1.18 |
| 0.05, with 1.6 times the experts' rate | 2.075 | 0.87 to 1.16 |
| 0.05, at half the width with 5 of 32 experts, like the preset | 2.375 | 0.77 to 1.23 |

The last row is a ratio of about 2.6, for a third of the operations a token. Its 32 channels are a bottleneck that 3,072 will not be, and [one short run](experts.md#real-swarms) of width 64 against 128 suggests about 1.9. The penalty may thus fall with size, but two points from different set-ups are no trend.

## The preset

Projected by `plan` at f4c63769: days to the loss of `20b`, which takes 225, with 4,008 workers of 800 GFLOP/s. Every shape has 19 to 20B parameters, and experts of 1,024.

| Width | Blocks a stage | Experts | Ratio 0.95 | 1.4 | 1.8 | 2.6 |
|---|---|---|---|---|---|---|
| 5,888 | 2 | 4 of 19 | 125 | 169 | 206 | 278 |
| 4,096 | 2 | 4 of 30 | 98 | 131 | 159 | 212 |
| **3,072** | 2 | 6 of 42 | 88 | 118 | **144** | 191 |
| 3,072 | 3 | 4 of 27 | 95 | 128 | 155 | 207 |
| 2,048 | 2 | 8 of 66 | 77 | 103 | 125 | 165 |

- **The preset and its ratio of 1.8 stay.** That figure is published for half the width at 6.5B (arXiv 2506.12119). The ratios here bracket it, and cannot replace it. It is extrapolated.
- The full width is the only shape with measured ratios, and they give 125 to 169 days. Width 4,096 wins if it needs 11% fewer tokens than 3,072, which is possible and untested. Nothing supports 2,048.
- **No measured shape reaches half of 0.5.0's 233 days.** The preset would need a ratio of 1.37.
- At 2,400 GFLOP/s the uplink limits the mixture. It then takes 94 days, and the dense model 80.

## Narrower mixtures

Emulated in 4 stages of 4 replicas on Java source, with 32-row tiles and the formats, delays and faults of `20b`. Each mixture has the dense model's total parameters, and took 1,000 steps of the same size.
The ratio interpolates the dense model's two lengths in the logarithm of its tokens, which understates it slightly. The first row averages two seeds and extrapolates; the others have one seed.

| Dense width | Parameters | Tokens a parameter | Dense, 550; 1,000 steps | Half the width | Three quarters | The same width |
|---|---|---|---|---|---|---|
| 64 | 0.34M | 15 | 2.280; 2.149 | 2.371: **2.8** (2 of 21) | | |
| 128 | 1.1M | 9 | 1.800; 1.635 | 1.791: **1.76** (4 of 37) | 1.659: 1.09 (4 of 21) | 1.627: 0.97 (3 of 12) |
| 256 | 3.9M | 4 | 1.517; 1.412 | 1.450: **1.24** (4 of 35) | 1.421: 1.05 (4 of 20) | |
| 256, another seed and twice the tokens a step | 3.9M | 8 | 1.393; 1.295 | 1.346: **1.36** (4 of 35) | | |

**The penalty of half the width falls with the size.** At 8 or 9 tokens a parameter, it is 1.76 at width 128 and 1.36 at width 256.
**It also rises with the length:** by 10% for twice the tokens, if that is not the seed. At that rate it would be about 1.5 at 20 tokens a parameter, so the series still does not establish the 1.42 that halves the time.
Twenty tokens a parameter at width 256 would take 5.5 core-hours for the dense run alone.

| Projected days to the loss of 0.5.0's 233 | With the third row's ratios | With less favourable ones |
|---|---|---|
| Width 3,072, the preset | 105 at 1.24 | 116 at 1.42; **139 at the published 1.8** |
| Width 4,096, 4 of 30 experts | 106 at 1.1, since it has 70% of the width | 120 at 1.3 |

The two shapes tie at the largest measured size, and the trend favours the narrower one, so **the preset stays.** `plan` keeps 1.8, the only figure from a large model at 20 tokens a parameter.
Width 4,096 is the safer shape if that figure is right, but nothing measures it at that size. At 800 GFLOP/s the mixture beats `20b` with any of these ratios.
