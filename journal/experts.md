# A mixture of experts

**Problem.** A desktop with 800 GFLOP/s is limited by compute, and the kernels are near their peak. What is left is fewer
operations for the same loss. [model-shape](model-shape.md) had rejected experts for three reasons: thin products, fixed
costs of a step, and near ties under tolerance audits. Exact arithmetic removed the third, and
[expert-kernels](expert-kernels.md) measures the first two.

## Layout

| Option | Tiles of `20b-moe` | Verdict |
|---|---|---|
| Three matrices for each expert, as in a checkpoint | 3,360 for a stage's experts, most with only 1,024 columns | A local update has unit RMS in each matrix, which would amplify the noise of an expert that saw three tokens |
| The dense layout, with `down` as [width, all hidden units] | 5.5M parameters in a tile of `down` | That is more than an aggregator's share, and one scale a row would cover experts of unequal load |
| **Two matrices, with a band of rows for each expert, and `down` transposed** | All are 128 hidden units of one expert | Chosen |

With the last, the optimizer, the codecs, the store and the audits needed no change. Both matrices also have the same three
products, with the directions exchanged, so one class serves both.

## Routing

- Logits come from an ordinary linear layer, so they are exact. Ranks use only comparisons: of equal logits the lower index wins, and a NaN ranks last.
- A token sums its experts in ascending order. Traces are ordered by token, not by expert, since a 6-bit trace shares its steps among 32 rows and would otherwise depend on the chunks.
- A backward pass uses the routing of its trace, although the weights may have changed since.
- The active experts' weights sum to their number, so `down` keeps the rate of a dense model. An export multiplies `down` instead. Doubling that scale cost 0.008 nats (emulated, one seed).
- With one active expert a normalized weight is constant, and the router would get no gradient. The softmax then covers all experts.

## Load balancing

Bias terms that follow the load are state outside the weights, which every audit would have to trust. The Switch loss needs only
the microbatch's loads, and all chunks have gone forward before the first goes back.

Its usual fixed weight cannot work here: each stage rescales the gradient that it receives, so the size of the language loss is unknown. One
factor for each chunk would make the bits depend on the chunks. Each token therefore weights the balancing loss by the magnitude of its own router
gradient. I guessed 0.05 for the ratio. 0.01 was 0.009 nats better (emulated, 4 of 16 experts, 1,000 steps, one seed), and is the default.

## Screens

A screener has other local weights than its subject. In a test whose router has only near ties, and whose experts make nearly all of the stage's change, two of three honest stages raised an alarm.

| Option | Verdict |
|---|---|
| Send the routing with each activation | More bytes, and the subject would choose it |
| Skip the tokens with a near tie | The 6th and 7th of 42 normal logits are about 0.1 deviations apart, so that is most tokens |
| Search for the routing that best explains the claim | Exponential in the blocks |
| **Replay once more with every near tie reversed, and excuse the error of that control** | Chosen. It runs only before an alarm |

The test now has no alarm, and four forgeries still raise one. A stage with nothing but ties is screened more weakly. Its exact audits are unchanged.

## The preset

Attention does not shrink with the active share, so three times the tokens a second needs both a fifth of the weights and half the query columns.
That gave width 3,072 with two blocks a stage, and 6 of 42 experts of 1,024. It also halves the bytes of a hop.

My first preset had two blocks in every stage. The head takes as long as two such blocks, so `plan` showed the last stage as the limit, at 52,400 tokens/s for 800 GFLOP/s.
`end_stage_blocks = 1` gave 61,100 (projected, both at one commit).

## Real swarms

`benchmarks/expert_swarms.py` trains two stages of four replicas on English text for 580 s, with 300% churn an hour and a cheater. A dense model and a mixture of the same
size and width (3 of 14 experts) ran side by side on 8 EPYC cores each, and exchanged their cores between the three seeds. All of this table is measured, at bf43b8e7.

| Parameters | Model | Steps | Millions of tokens | Final held-out loss |
|---|---|---|---|---|
| 0.7M | Dense | 848, 944, 964 | 20.7, 21.5, 21.5 | 2.570, 2.563, 2.553 |
| | Experts | 812, 779, 876 | 23.5, 23.5, 24.6 | 2.595, 2.599, 2.594 |
| 2.2M | Dense | 608, 655, 692 | 11.5, 11.6, 12.0 | 2.448, 2.452, 2.427 |
| | Experts | 600, 622, 653 | 13.8, 14.1, 14.5 | 2.482, 2.469, 2.461 |

**The mixture lost all six pairs,** by 0.034 and 0.028 nats. At about 0.13 nats for a doubling of the tokens, which I took from other runs on this text, it needs 1.2 and 1.15 times the dense model's time.
The goal was 0.7. Every cheater was flagged, and no promise was violated.

- I expected steps of 0.45 s and got 0.6 to 1.0, so no run has 1,000 steps.
- Products took only 16 to 25% of the dense workers' time, against 63% in a `20b` stage. The mixture therefore trained 1.13 and 1.21 times the tokens, where `20b-moe` trains over three times.
  A swarm that is small enough for 1,000 steps in minutes is not limited by the operations that experts save.
- Half the width, as in the preset, made the passes of a 0.8M stage 2.3 times faster, but is no remedy at this size. Width 64 against 128 lost 0.22 nats with 1.4 times the tokens, where 0.7 times the tokens
  cost the dense model 0.24 (emulated: Java, 600 steps, one seed). 4 of 30 experts and 2 of 15 gave the same loss.

## What `plan` compares

`planning/comparison.py` gives `20b-moe` 1.8 times the tokens. That is interpolated from a published 6.5B model with a fifth of its parameters active and half the width (arXiv 2506.12119).
[Our small models](expert-sizes.md) needed 0.95 to 1.1 times at the dense width and 2.6 at half of it, which brackets that figure and gives no trend to replace it.
It multiplies that by the ratio of `1 + tokens a step / critical batch`, because the mixture's steps are larger and no shorter.

| GFLOP/s of 4,008 workers (projected) | 300 | 800 | 1,200 | 2,400 |
|---|---|---|---|---|
| `20b`, days for 395B tokens | 667 | 225 | 149 | 80 |
| `20b-moe`, days to that loss | 302 | 144 | 118 | 94 |

At 800 GFLOP/s that is 62% of the 233 days of 0.5.0, not half. The mixture is then limited by its uplink, and its larger steps raise its tokens from 1.8 to 2.3 times.

## Other findings

- `transformers` 5.27 fails on experts whose width is not a multiple of 4 floats, so the export pads them to a multiple of 8 with zeros.
- The checker had its own formula for prices, and reported every step of a mixture with a vocabulary of 1,024. Runs on bytes stayed within its tolerance.
- A Hub name was resolved five times by one `init`, and a model of another architecture was refused only after its download.
