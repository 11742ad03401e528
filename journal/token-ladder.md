# The ladder from the swarm to synchronous Muon

**Problem.** After [the first study](long-runs.md), the token multiplier was 1.69 at 1,000 steps in 24 stages and 2.08 at 4,000 steps. The goals were 1.3 and 1.6.
**Both are missed again, at 1.71 and 1.84.** In 24 stages the swarm gained only 0.010 nats, and the reference gained as much from the changes that apply to it.
In 8 stages the production code gains 0.03, from 2.742 to 2.714 (two seeds), as the sweeps predicted. I did not find why that fails to carry over, and the next sweep should have 24 stages.

**Method.** Unless stated, figures are emulated in 8 stages, on 1,000 steps of English, with faster passes and a floating-point copy of the optimizer. Three sweeps of 32, 72 and 72 runs
set 19 to 37 options at random, and a regression gave each one's effect. `benchmarks/convergence/long_tuning_results.jsonl` has these runs, under the option names of that copy.

## The ladder

Each row also has the changes above it, and keeps the swarm's rates. A mean of four seeds has a standard error of about 0.005.

| Held-out loss | Before, two seeds | Now, four seeds | Now in 24 stages |
|---|---|---|---|
| The swarm | 2.747 | 2.716 | 2.443 (production code, two seeds) |
| No flags or crashes | 2.710 | 2.700 | |
| Exact updates and contributions | | 2.677 | |
| Exact activations and gradients | 2.681 | 2.664 | 2.395 (one seed), a multiplier of 1.38 |
| Exact published tiles and offsets, without the lookahead | 2.668 | 2.673 | |
| Whole matrices | 2.656 | not run | |
| No delay and no local updates | 2.647 | 2.658 | |
| The reference, with its own rates | 2.608 | 2.604 (two seeds) | |

- **The largest rung is the last.** The reference takes 1.6 times the rate, and gives the newest gradient a weight of 0.18 instead of 0.4. With the delay, the swarm cannot follow:
  a weight of 0.25 costs it 0.029, and 1.35 times the rate 0.009. Normalizing each hop and update is not the cause: the reference ends at 2.606 with it (one seed).
- **The quantizers cost 0.036,** and the uplink is full. [Moving bits](contribution-coding.md#where-the-bytes-go) between them gained nothing.
- **Faults cost 0.016,** because promise 4 discards the optimizer state.

So at this width, 1.3 was out of reach even without faults and with exact contributions and links. That needs a shorter delay or a better correction of it, and none below was one.

## What each change gains alone

| Change | Nats |
|---|---|
| [Two bits for the published vocabulary](contribution-coding.md#where-the-bytes-go), before the cost of the longer save | -0.026 ± 0.007 |
| Momentum restarts from zero, instead of from a plain mean | -0.019 ± 0.007, but +0.002 ± 0.003 in another sweep |
| [Entropy-coded contributions](contribution-coding.md) | -0.018 ± 0.007 |
| A second preconditioner, on a tile's outputs and after the orthogonalization | -0.017 ± 0.007 |
| An update's weight is the square root of up to 64 hops, instead of 4 | -0.015 (two seeds) |
| 1.5 times the weight decay; the rule takes 1.2 | -0.012 ± 0.007 |
| 1.6 times the embedding's rate; the rule takes 1.5 | -0.009 ± 0.007 |
| An initial embedding RMS of 0.3 instead of 0.6; the default is 0.4 | -0.005 ± 0.007 |

They add up to four times their joint gain. They overlap, and I chose them as the best of many noisy estimates.

The output preconditioner applies only to tiles with at most a quarter as many rows as columns. On whole matrices it cost 76 steps of `small` 0.03 to 0.04, although it gained
400 steps of `tiny` 0.025 (production code, two seeds). The reference has it on all matrices.

## What failed

| Change | Nats |
|---|---|
| Passes at weights extrapolated along recent published updates | -0.007 ± 0.008; -0.003 ± 0.003 |
| Saved weights that lead by one more average step | +0.014 ± 0.008 |
| Publishing the dominant input directions at twice the gain | +0.015 ± 0.008 |
| Keeping a saved update in the offset for one more step. It would take 0.8 GB at `20b`. | -0.011, -0.003 and -0.006 in the three sweeps |
| Whitened offsets; exact offsets | +0.011; -0.006, both ± 0.008 |
| A lower weight for the older update of a step | +0.006 ± 0.003 |
| A linear preconditioner instead of the orthogonalization; momentum after it | +0.008 each, ± 0.008 |
| A preconditioner on the head | 0.000 ± 0.003 |
| A schedule with the exponent 1.4; a decay over 95% of the run instead of 65% | +0.019 ± 0.007; +0.010 ± 0.003 |
| A moving average of the saved weights as the final model | +0.001 |
| An initial residual scale of 0.1 instead of 0.35. At 0.15, screens missed a skipped block and failed an honest update in the tests, so it stays 0.3. | -0.006 ± 0.003 |

## Real swarms against the emulation

The first study compared a real 1.8 with an emulated 1.54. Their shapes differed: the real swarm had steps 1.5 times as large as the reference's, which costs tokens by itself.

| Without faults, 3 replicas a stage | Real loss, measured | Emulated in that shape |
|---|---|---|
| 8 stages, 15.3M tokens, the earlier optimizer | 2.656 | 2.641, 2.646 |
| The same again, with 14.1M tokens | 2.676 | about 2.66, scaled from the row above |
| 24 stages, 28.0M tokens | 2.426 | 2.407, with 26.6M tokens and a save of 0.5 steps instead of 0.68 |

The 8-stage losses subtract 0.021 for the referee's smaller held-out set; on another model that difference was 0.014. The shape explains about half of the gap, and every real run is
still about 0.015 or more behind. That is one seed's deviation, but it has the same sign three times, and I did not find its cause.

## Wider models

Production code with int8 products: 2 stages of 2 replicas, tiles of 1/16 of the width, 1,000 steps of 4,096 tokens, flags, and one seed. In every run the training loss fell in each tenth of the steps.

| Width | The earlier rule, with the new contributions | Twice its rates | All changes |
|---|---|---|---|
| 512 | 2.568 | 2.642 | 2.507 |
| 1,024 | 2.430 | | 2.403 |

At width 5,888, one run had a loss of 8.09 at step 3, against 7.41 and 7.69 for 0.3.0. Its first steps had two warmups, which multiplied, and `warmup_steps` is now 0.
[Later alternated runs](real-20b-swarm.md#three-stages-of-040) gave 7.93 to 8.38, and 0.3.0 gave 8.07 to 8.25. No long run has that width.

## Width and replicas

These are multipliers. An earlier optimizer gave 1.81, 1.59 and 1.55 at widths 64, 128 and 256, in 8 stages and 1,000 steps. Its 1.81 became 1.82 with int8 products, and 2.02 with 167 replicas.
The wider models have fewer tokens for each parameter, which also lowers a multiplier, and their reference was not tuned again. A reference with smaller steps needs about
a fifth fewer tokens. The work that a flag discards on other replicas counts against goodput, and not here.
