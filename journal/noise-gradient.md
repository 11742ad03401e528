# The gradient through the noise level

**Problem.** At 24 stages the defaults were 6.5 + 5 bits, because activation noise was far more costly in a deep pipeline
than its sum over the boundaries explained. One bit less should cost four times the loss. It cost up to eight times.

**Method.** `benchmarks/convergence` with 2 replicas, 100 steps and 2.4M tokens (1.6M for `small`). Figures are emulated
held-out nats a token, evaluated without quantization. "Bytes" is the standard library, and "text" is English with a
vocabulary of 1,024. Seeds differ by about 0.01, and paired runs by about 0.005. The first two tables add uniform noise
of the quantizer's power instead of running it, with one seed and the optimizer defaults of 0.2.0.

## One direction at a time

| 24 stages | Exact | Activations at 5 | 4 | 3 | Gradients at 4 | 3 | 2 |
|---|---|---|---|---|---|---|---|
| `tiny`, bytes | 1.382 | 1.391 | 1.454 | 1.789 | 1.380 | 1.387 | 1.468 |
| `tiny`, text | 3.618 | | 3.733 | | | 3.654 | |
| Width 128, bytes | 1.273 | | 1.323 | | | 1.278 | |
| `small`, bytes | 1.263 | | 1.288 | | | 1.269 | |

Gradients never needed 5 bits. Activations had a bias: the noise follows a row's deviation d, but the backward pass
treated it as constant. Each stage is then rewarded for a larger output, which in truth only drowns what earlier stages
wrote. The missing term is `<g, n> d / |d|^2`, for the noise n. [quantizer-kernels.md](quantizer-kernels.md) had tried
it and seen little, because the biased gradient quantizer of that time hid the effect.

## Options

| `tiny`, 24 stages, exact gradients | Bytes, 4 bits | Bytes, 3 bits | Text, 4 bits |
|---|---|---|---|
| Exact activations | 1.382 | 1.382 | 3.618 |
| No correction | 1.454 | 1.789 | 3.733 |
| 2.5 or 3.5 more bits in the last fifth of the run | 1.441 | 1.777 | |
| 1.5 more bits at the last boundary than at the first; the reverse | 1.476; 1.488 | | |
| The exact term, at the sender | 1.406 | 1.466 | 3.646 |
| Twice the exact term | 1.387 | 1.543 | |
| Its Fisher estimate at the receiver, with the gradient's true scale | 1.405 | 1.500 | 3.659 |
| The same with a fixed gain of 0.5 in place of that scale | 1.399 | 1.475 | |
| **Gain 1** | 1.390 | 1.484 | 3.625 |
| Gain 2 | 1.407 | 1.835 | 3.625 |
| Gain 4 | 1.527 | 2.516 | 3.767 |

The exact term needs the forward pass's noise, so an audit of a backward pass would need the forward weights too. The
true scale would let one node's gradient choose the term of every earlier stage. With a fixed gain, the term is a
function of the two tensors that a backward pass already has, so replay stays exact and no message changes.

The gain stands for sqrt(F), where F = |g|^2 |d|^2 / width. F is 0.1 to 0.7 in these runs, within a factor of 1.6 of
the measured `<g, n>`, and 1.1 to 3.6 in SmolLM2-135M. A gain above sqrt(F) also penalizes the stream's norm, which
helps until gain x total noise power reaches about 0.25, and then ruins the run. The default is 1, less where that
product would exceed 0.2. Bits that vary by stage gained nothing in either direction, and a late increase did not undo the damage.

## With the production codec

Differences from exact links, for two seeds that no earlier table used, with the optimizer defaults of 0.3.0. Bits are
those sent, headers included, with [row prediction](row-prediction.md).

| `tiny`, 24 stages | Gain | Bits, text | Text | Bits, bytes | Bytes |
|---|---|---|---|---|---|
| 0.2.0: 6.5 + 5 | 0 | 6.63 + 5.24 | +0.004, +0.004 | 6.02 + 4.86 | +0.006, -0.005 |
| **5 + 4** | **1** | **4.45 + 3.85** | **-0.001, +0.011** | **3.91 + 3.52** | **+0.011, 0.000** |
| 4.5 + 3.5 | 0 | 4.03 + 3.40 | +0.050, +0.053 | 3.52 + 3.12 | +0.016, +0.014 |
| 4.5 + 3.5 | 1 | 4.07 + 3.40 | +0.018, +0.014 | 3.60 + 3.14 | +0.016, 0.000 |
| 4.5 + 3.5 | 2 | 4.11 + 3.42 | +0.006, +0.007 | 3.65 + 3.15 | +0.017, +0.002 |
| 4.5 + 3 | 1 | 4.07 + 2.99 | +0.026, +0.028 | 3.60 + 2.79 | +0.017, +0.002 |
| 4 + 3 | 1 | 3.71 + 2.99 | +0.042, +0.047 | 3.31 + 2.80 | +0.029, +0.012 |

| `small`, 24 stages | Gain | Bits, text | Text (0.8M tokens) | Bits, bytes | Bytes (0.2.0's optimizer) |
|---|---|---|---|---|---|
| 4.5 + 3.5 | 1 | 3.52 + 3.13 | +0.011 | 3.23 + 2.64 | -0.019 |
| 4 + 3 | 1 | 3.21 + 2.75 | +0.035, +0.037 | 2.95 + 2.35 | -0.013 |
| 4 + 3 | 2 | 3.25 + 2.76 | +0.019 | | |

## A longer run

On those tables I chose 4.5 + 3.5 with a gain of 2. **That was wrong.** With 600 steps of 8,000 tokens (`tiny`, text,
24 stages, 0.2.0's optimizer), where exact links reach 2.975 and 2.989 with two seeds:

| Bits | Gain 0 | 0.5 | 1 | 2 |
|---|---|---|---|---|
| 4.5 + 3.5 | +0.068 | | +0.072, +0.053 | +0.094 |
| 4 + 3.5 | | +0.106 | +0.072 | |

The same noise costs four times as much there, and the best gain is lower. Half a bit of activations changes nothing at
a gain of 1, which points to the gradients: these steps are small, so added variance counts in full. That is a reading,
since no run separated the two directions.

With 1,000 such steps and the optimizer of [short-step-tuning.md](short-step-tuning.md), 0.2.0's 6.5 + 5 bits reach 2.766 and 2.770:

| Bits, with a gain of 1 | 5 + 4 | 6 + 4 | 5 + 4.5 |
|---|---|---|---|
| Cost | +0.014, +0.016 | +0.011 | +0.012 |

More bits in one direction alone did little, so that reading was wrong. A run of 500 steps or more, or a large one without an end,
now gets half a bit more in both. That halves the noise, and so projects to 0.008; it was not run.

**Choice** for short runs. 5 + 4 with a gain of 1 at 24 stages, which halves that noise, and about the same total noise at other depths:
4 + 3 at 8 stages (`tiny`: +0.007, -0.002) and 3.5 + 2.5 at 4 (`small`: 1.260, against 1.262 with 0.2.0's bits). `20b`
gets 5.5 + 4.5, because its run is long and CPUs are not upload-bound. **The goal of 3 bits within 0.01 nats was missed.**
It holds only for `small` on bytes. With prediction, 5 + 4 sends 3.7 to 4.15 bits on `tiny`, 30% less than 0.2.0.

**A mature model is more sensitive.** SmolLM2, which never saw noise, has a divergence of 0.015, 0.092 and 0.47 nats
through 23 boundaries at 6.5, 5 and 4 bits. Runs with `initial_weights` therefore get 1.5 more bits. Nothing here shows
where a 20B model ends when it trains with the noise from the start; compare its training loss with the held-out loss,
which has no noise. Low-rank interfaces were not tried again, since they change the exported model.

## In real swarms

Measured on virtual machines with 8 virtual cores, with a gain of 1 wherever the bits are lowered. Runs of different rows
were not alternated, and a second figure is a second seed. None had a crash, a violation or a flagged honest worker.

| `scenarios/upload_bound.toml`, 180 s, one machine | Bits | Context rows | Tokens/s | Final loss |
|---|---|---|---|---|
| Release 0.2.0 | 5.5 + 4 | 0 | 7,307; 7,372 | 1.529; 1.548 |
| 0.3.0 with those tensors | 5.5 + 4 | 0 | 5,820; 6,241 | 1.544; 1.520 |
| **Default** | 4 + 3 | 0 | 7,731; 8,010 | 1.505; 1.443 |
| With prediction | 4 + 3 | 256 | 9,984 | 1.386 |
| With prediction and fewer bits | 3.5 + 2.5 | 256 | 9,938; 8,661 | 1.341; 1.325 |
| The same in 90 s | 3.5 + 2.5 | 256 | 8,897; 7,737 | 1.753; 1.763 |

0.2.0's final loss comes 1.1 to 1.2 times sooner with the defaults, and 1.4 times with the fewest bits (interpolated).
**The goal of 2 was missed.** In the rows with prediction, 24 workers on 8 cores waited for the CPU about half the time.
Why 0.3.0 has a lower goodput than 0.2.0 with the same tensors was not examined.

| `scenarios/peer.toml`, 150 s, four workers a machine | Bits | Context rows | Tokens/s | Time to 1.485, interpolated | Final loss |
|---|---|---|---|---|---|
| 0.2.0's tensors | 4.5 + 3 | 0 | 45,771 | 75 s | 1.053 |
| **Default** | 3.5 + 2.5 | 0 | 51,431 | 66 s | 1.065 |
| Fewer bits | 3 + 2.5 | 0 | 51,258 | 67 s | 0.999 |
| With prediction | 3 + 2.5 | 256 | 40,403; 45,280 | 77 s; 73 s | 1.089; 1.082 |

That swarm is now short of CPU time, so smaller tensors gain little and prediction loses. The first figure of the last
row shared its machines with other jobs for part of the run. hivemind was not run again; its 600 s are 9 times 66 s.

## Costs

- A forward screen compared a stage's change with noise included, which would raise alarms where the change is small.
  It now subtracts the expected noise. It cannot see an identity stage whose true change is below that noise.
  Subtracting it from the error but not from the scale also hid a change of 1.4 times the noise.
- At 4.5 + 3.5 bits, inexact audits pass independent noise of 2.9% instead of 1.9% in an activation, and 8.9% instead
  of 6.1% in a gradient (Gaussian rows). Exact audits are unchanged.
