# Fewer tokens in a long run

**Problem.** Every default of 0.3.0 was chosen on about 100 steps. Over 1,000 steps with the formats of `20b`, it ended at 2.984 in 8 stages and 2.602 in 24,
and over 4,000 steps at 2.824. The goal was a [token multiplier](../docs/design/architecture.md#the-optimizer) of 1.3 at 1,000 steps in 24 stages, and of 1.6 at 4,000 steps.
**Both goals are missed.** In 24 stages the multiplier fell from 2.9 to 1.7; the 2.9 is that one earlier run, without crashes, against today's reference.
[A second study](token-ladder.md) has since changed several of the choices below.

**Method.** All figures are emulated, in nats of held-out loss. Unless stated, a run has `tiny` with the norms and formats of `20b`, 8 stages of 8 replicas,
16-row tiles, 1,000 steps of 10,240 tokens of English, and a flag in each stage about every 30 steps. Sweeps used faster passes and a batched floating-point copy
of the outer optimizer, without crashes. With the final settings that copy gives 2.743, and the production code 2.742 (four seeds each).
In `benchmarks/convergence`, `long_tuning_results.jsonl` has every run of the sweeps, under the option names of that copy, and `multiplier_results.jsonl` those of the production code.

Seeds differ by 0.015, but a run that learns late to copy from its context ends up to 0.15 higher. Two seeds of one change therefore showed little.
After the first sweep, each run drew about 20 settings at random, and a regression gave each setting's effect, with a standard error of 0.004 to 0.008.

## What each change gains alone

Each row changes one thing in the final settings, with four seeds.

| Change | Nats |
|---|---|
| 1-bit contributions, as in 0.3.0, with the same save time | +0.062 |
| The weight decay of 0.85, near that of 0.3.0, instead of 0.21 | +0.048 |
| No preconditioner | +0.033 |
| One Adam denominator for each value of the vocabulary, instead of one for each token | +0.033 |
| 2-bit instead of 4-bit vocabulary contributions (regression) | +0.018 |
| An initial residual scale of 0.83 instead of 0.3 (regression) | +0.016 |
| No warmup after a discarded state | +0.016 in eight seeds, but -0.001 in four of the production code |

What remains between the swarm's 2.74 and the reference's 2.62 is spread over many parts.

| Removed | Nats |
|---|---|
| Flags and crashes, before the warmup was added (production code) | -0.036 |
| The round trip and the save time | -0.028 |
| The quantization of activations and gradients | -0.014 |
| In 24 stages: flags, and all quantization except that of offsets and published tiles (one seed) | -0.045, to a multiplier of 1.4 |

So 1.3 is out of reach at this width even with unlimited uplinks, unless the delay costs less.

## Thin tiles: the preconditioner

A band of rows is orthogonalized alone, which whitens its inputs only within its own row space. Multiplying by a power of the inputs' covariance `C`, before and
after the orthogonalization, repairs that. `C` has 35M values or more at width 5,888, and an eigendecomposition differs between CPUs. The kept form tracks 32 eigenpairs by
subspace iteration, with the Cholesky kernel that contributions already use. For a `20b` tile it takes 7 ms of an aggregate's 310 ms (measured), and adds a sixth to the state.
It is part of that state, so it is audited, handed over and discarded like the momentum.

| Exponents before and after | Width 64, 80 runs | Width 256 in 2 stages, 32 runs, standard error 0.026 |
|---|---|---|
| 0, -1/4 | -0.021 | -0.066 |
| **-1/4, -1/4** | -0.030 | -0.063 |
| -1/4, -1/2 | -0.033 | -0.086 |

- The exponent -1/2 is no better within the noise, and it was part of my worst result. With it on blocks and head, rank 16, two replicas and one large local update,
  width 256 ended 0.14 behind no preconditioner. I did not find which of these caused that, and kept none of them.
- Preconditioning the output side too gained 0.002 to 0.007. On the head it gained nothing, and on the embedding it cost 0.016.
- The filter `(I + C / level) ** -1`, which needs no eigenvalues, was 0.01 worse. One built from the current gradient alone, without a state, gained nothing on new bigrams.
- At width 256, tiles of 16 rows still ended 0.04 behind those of 64. `20b` has 128 rows, which are 1/46 of its width; that fraction is untested.
- With about the rates and the 2-bit unwhitened contributions of a stored `tiny` run, the new optimizer ends at 2.953 and the old at 2.966, so an upgrade does no harm.

## Flags

| After a flag | Nats |
|---|---|
| **The step grows linearly over 3 steps** (kept) | -0.016 |
| The momentum restarts from zero instead of from a plain mean; that with the warmup | -0.012; -0.014 |
| Four cohorts of replicas have one momentum each, and only one is dropped | -0.008; +0.05 with the first sweep's settings |
| The momentum and the residual stay, which promise 4 forbids | -0.024 |
| No flags | -0.034 |

I expected cohorts to be the answer. They would nearly triple the state for a gain within the noise. The production code did not confirm
the warmup's gain. It stays because it ended the divergence of two simulated runs of width 32. The rates also no longer rise below width 64.

## Bytes

The budget is 36 Mbps at 55,000 tokens/s, with 167 replicas and steps of 160 s (computed for a middle stage).

| Hops | Contributions, 217 MB | Published tiles, 53 MB | Audits | Joins, backups and screens | Total |
|---|---|---|---|---|---|
| 18.4 | 10.9 | 2.6 | 2.2 | 1.5 | 35.6 |

- `plan` projects that 2-bit contributions lengthen a save from 54 to 83 s, and cost under 1% of the goodput. An end stage uploads 298 MB a step, but only half of the hops' bytes.
- I built separate bits for published vocabulary tiles after one regression showed 0.022 for 2 bits. The next showed nothing for 2 bits, and 0.012 for 4, which
  would lengthen the save to 128 s. I removed them.
- Updates of 2 bits cost 0.06, and 8 bits gained nothing. Offsets of 4 bits gained 0.004. Moving half a bit from gradients to activations changed nothing.
- `tiny` does not whiten. There, 4-bit contributions gained 0.13 over 2, and 8-bit contributions and updates a further 0.02 (16 runs of 800 steps each).
- Error feedback for contributions was not tried, because an audit needs a contribution to be a function of the updates that it lists.

## Local updates, replicas and arithmetic

| Change | Nats |
|---|---|
| 2 local updates a step instead of 4 (two regressions) | -0.002; +0.004 |
| 1 instead of 2, at a local rate of 0.0018; at 0.0009 or less in `tiny` | +0.049; +0.002 |
| No local updates (first sweep) | +0.07 |
| 167 replicas instead of 8, at equal tokens a step (production code, two seeds) | +0.037 |
| int8 products with bfloat16 sums and 6-bit traces (production code, four paired seeds) | +0.002 |
| A round trip of 1 step instead of 0.83 | 0.000 |

`tiny` and `20b` now take two updates, for which `plan` projects 8% more goodput at `20b`. Each of the 167 replicas had a quarter of a hop a step, against 26 at `20b`,
so they lose most of the gain of local updates. I expect that cost to be smaller at `20b`, but did not show it.

## The rate rule

The rule had 13 values that depended on the depth. In 24 stages, three settings of the residual and depth ratios ended within 0.008, so only those two ratios still
follow the depth, and the term for the step's size is gone.

| Question | Result |
|---|---|
| The outer rate | 0.007 costs 0.028 against 0.011, and 0.017 costs 0.022. |
| The product of peak rate, weight decay and steps | 2.2 is kept. Half of it costs 0.01 to 0.02 at 1,000 steps. At 4,000 steps, 0.8 to 5.7 are equal, and at width 256 so are 0.8 and 2.2. |
| The exponent of the length | At 4,000 steps, 0.57 times the outer rate and 0.44 times the local rate each gained 0.01 (one seed). It is now -0.3 beyond 1,000 steps. The production code then showed no gain (2.503 against 2.502), but the lower rate is the safer extrapolation. |
| The embedding's rate in a wide model | At width 256, ratios of 8, 30 and 100 to the outer rate give +0.10, 0 and +0.03. The best ratio is that of width 64, so the rate should fall with the width. |
| Two warmup steps | 25 steps cost 0.006 at width 64, and 30 cost 0.024 at width 256. Neither is a gain, so two stay. |
| Momentum | 0.85 beats 0.94 by 0.012, and 0.83 beats 0.7 by 0.012. A `gradient_weight` of 0.4 beats 0.2 by 0.038, and 0.6 by 0.012. |

These changed nothing measurable, or did harm: a second, slow momentum; extrapolating the gradient; a lookahead along an average of steps; other decays of the second moment;
other rates or no weight decay for the gains and the head; a larger initial embedding or head; a decay over the whole run; whitening the head's contributions.
`benchmarks/alternatives/optimizer_variants.py` has the cohorts and the two-sided preconditioner, rewritten for the production emulator.

Short runs of `small` on bytes lose little at equal steps and tokens. In the shape of `upload_bound.toml`, three seeds end at 1.320, against 1.314 with 0.3.0's optimizer.
In that of `peer.toml`, two seeds end at 1.083, and at 1.085 with 0.3.0's rates and scales in the new optimizer. Continuing a trained model was not measured again.

## The reference

The reference runs the same optimizer on whole matrices, so it has the preconditioner too, which gains it 0.01. It was tuned in about 130 runs, mostly of 1,000 steps,
six in 24 stages, and five each at 200 and 2,200 steps. The swarm had about 500. This lowered the reference's loss from 2.668 to 2.62, and so raised every multiplier by about a fifth.

Three things favour the swarm. The reference's rates for widths 128 and 256 follow the width exponent without a sweep. At 200 and 2,200 steps, 0.6 times its rate gained 0.04 and 0.007 in single runs.
And it takes steps of the swarm's size: at 6M tokens, steps a quarter as large gained 0.08, which is worth about a fifth of its tokens.

## Real swarms

The referee's 256 held-out sequences read 0.021 higher than the benchmark's 1,024 (one model), and these multipliers subtract that.
Three measured runs of `long_run.toml` ended at 2.785, 2.759 and 2.754 after 10.5M, 12.4M and 11.9M tokens, which gives multipliers of 1.3 to 1.4.
They do not confirm the figures for `20b`: they have the wider formats of `tiny`, no flags and only 650 to 750 steps, and the reference was not tuned again for a model without norm gains.

One run of `long_run_20b_formats.toml`, stopped and resumed at step 777, gave 1.8 without faults, where the emulation gives 1.54. It had 3 replicas a stage instead of 8,
and steps 1.5 times as large as the reference's. [The second study](token-ladder.md#real-swarms-against-the-emulation) emulates that shape.

## The critical batch

One seed, with whole matrices and 4 replicas. Columns are tokens a step.

| Tokens of the run | 2,560 | 5,120 | 10,240 | 20,480 | 40,960 | 81,920 |
|---|---|---|---|---|---|---|
| 1M | 3.539 | 3.573 | 3.694 | 3.850 | 4.082 | |
| 4M | 2.969 | 3.016 | 3.100 | 3.229 | 3.404 | 3.651 |
| 16M | | | 2.686 | 2.698 | 2.727 | 3.019 |

I hoped that aggregators could measure this batch, from the squared norm of the contributions' sum over the sum of their squared norms. That ratio follows the learning rate
instead: it falls from 1.76 to 1.06 in one run, while the critical batch grows. [Flow control](window.md) therefore uses a fit to this table.
