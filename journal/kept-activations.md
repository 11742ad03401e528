# Keeping activations or recomputing them

**Problem.** Recomputing the forward pass is a quarter of a hop's products. It was kept because a backward pass must be
a pure function that an auditor can replay, and local weights change four times a step, so activations from the forward
pass belong to weights that no longer exist.

## Options

| Option | Result |
|---|---|
| Recompute with the current weights | The starting point, and still the fallback |
| Old activations with the current weights | Not built: the pass would name two sets of weights, and would be the gradient of neither |
| **Keep the activations and their weights** | Chosen. The backward receipt names the forward pass's weights, so a replay with recomputation gives the same bits, and the audit needed no change |

An update copies the executor only while a kept pass uses it. The limit counts traces and copies of the weights.
Reusing old executors was dropped: a new one costs 1.7 ms on `medium`, of 30 ms for the update.

## Gain

`benchmarks/swarm_rate.py --set kept_activation_mib=...`, 4 stages of 3, a Zen 3 core for each worker. The two runs of a
row ran side by side. `small` and `medium` are at dfc2dec, before passes alternated; `tiny` ran one after the other at 3c682e6.

| Case | Tokens/s, recomputed | Kept | ms a hop | Final loss (tokens), recomputed | Kept |
|---|---|---|---|---|---|
| `small`, 70 s | 15,773 | 19,911 | 67, 55 | 1.686 (1.02M) | 1.525 (1.27M) |
| The same, cores swapped | 16,165 | 19,624 | 65, 56 | 1.632 (1.06M) | 1.520 (1.28M) |
| `medium`, 140 s | 1,143 | 1,314 | 920, 774 | 2.477 (0.12M) | 2.418 (0.16M) |
| `tiny`, 40 s | 166,034 | 180,475 | 12.6, 11.0 | 1.773 (6.3M) | 1.735 (6.7M) |

Wrong guess, in [routing.md](routing.md) at first: that weights a round trip older would cost loss. At 0.71M tokens `small` has
1.96 with kept activations, and 1.98-2.01 (interpolated) without. In 24 stages the effect on loss is not measured alone.

## Costs

A kept microbatch takes 2.9 MiB on `tiny`, 5.7 on `small` and 22 on `medium`.

- **Memory** grows with the microbatches in flight. In 24 stages, workers averaged 471 MiB PSS on `small` with a limit
  of 512 MiB, and 1,266 MiB on `medium` with 1,024. The first stage's windows reached 150 microbatches of `small`, or
  850 MiB, so the limits were doubled. `tiny` keeps only 8 MiB, which holds its passes of single sequences, because thousands of its workers share machines.
- **Audits** rose from 3.4-3.7% of compute to 4.2% in the `small` runs, probation included, and from 8.5% to 11% in
  the short `medium` run. An auditor still recomputes, and now replays every forward pass, because each shares its
  weights with a backward pass. Reusing the forward replay's traces should recover most of that; it is not built.
- **The roofline rises too,** by about 30%, so the share of it falls while goodput rises.
- A large stage lends its only copy of the weights to audits, so it cannot keep passes even on a machine with spare memory.

## 6-bit traces with the current weights

**Problem.** The design above did not reach `20b`, where a trace took 0.69 GB and each set of old weights 1.7 GB. Recomputation was a fifth of its
hop, and a pass that was open during a load held a second copy of the weights anyway.

A backward pass now differentiates the trace of the forward pass with whatever weights are current, which is the option that the first table dismissed.

### When weights may change

| Option | Why not |
|---|---|
| Keep the old weights for begun passes | 1.7 GB, which is seven traces, and a load could wait 15 s for passes that were older still |
| Load only when no pass is open | One slow sender would stall the whole replica; 2 to 5% even without one (computed) |
| **Between any two segments** | Chosen. A receipt names the weights of each segment, which adds 224 bytes to a backward receipt of `20b` |

An audit computes each trace once, for both the forward receipt and the backward one. It holds its own weights, for one direction at a time, and runs in
slices that alternate with the trainer's jobs, instead of stopping them for up to 20 s. A cheater can name other weights for every segment. That makes its audit up to 2.3 times as
expensive (computed), and it must upload every offset itself. No rule limits the number, since none that I found was safe for honest nodes during slow steps.

### The format

The table has the relative error of the weight gradients of SmolLM2-135M for 512 tokens, as the median and the maximum over its matrices. int8 products alone differ from fp32 by 0.144.
Any perturbation changes their rounding, which sets a floor of about 0.045 in the first column.

| 32 values share | Bits a value, with scales | Against unquantized traces | Against fp32 |
|---|---|---|---|
| A magnitude, along a row | 6.5 | 0.104, 0.16 | 0.179 |
| The same after a Hadamard transform | 6.5 | 0.071, 0.20 | 0.161 |
| A magnitude, along a column | 6.5 | 0.264, 0.73 | 0.305 |
| A center and a range, along a column | 7 | 0.107, 0.27 | 0.183 |
| The same with 8-bit codes | 9 | 0.046, 0.09 | 0.151 |
| **A center and a range along a column, after dividing each row by its RMS** | **7** | **0.048, 0.11** | **0.150** |
| The same with 5-bit codes | 6 | 0.082, 0.16 | 0.161 |

I expected columns to beat rows, because of outlier channels. They were the worst, since the first token's extreme norm ruins its 31 neighbours. Scaling on both sides handles both.
A trace of `20b` takes 0.24 GB. Packing and unpacking it take 1.6% of a hop.

### The loss after 1,000 steps

`benchmarks/convergence` trained `tiny` in int8 on `text`, in 8 stages of 4 replicas, for 1,000 steps of 10,240 tokens with a round trip of one step. Each row has 12 seeds (emulated).

| Backward pass | Held-out loss, mean and standard deviation |
|---|---|
| Recomputed with the current weights; unquantized; float32 sums | 2.799, 0.020 |
| **Kept 6-bit traces with the current weights; bfloat16 sums** | **2.799, 0.027** |

The paired difference is +0.000 with a standard error of 0.009, so the three changes together cost under 0.02 nats. They were not run separately. The emulation changes
weights only between passes, and a width of 64 has no outlier channels; the table above is the only evidence for a trained, wider model.

### Memory

Traces get what the heap budget leaves free, and give it back first: evicting one costs a recomputation, while spilling an update wears the disk.
With 12 GB and two updates a step, 12 or 13 fit, and three or four during an audit. `plan` projects that 85% of a 24-stage run's hops keep theirs.

| Seconds of a hop on eight cores with AVX-512, one run each | 0.3.0 | Now |
|---|---|---|
| Forward pass, with its codecs | 1.33 | 1.04 |
| Recomputation | 1.04 | 0 |
| Backward pass, with its codecs | 1.67 | 1.33 |
| Weight gradient | 1.08 | 0.84 |

Keeping the trace alone gains 1.26 times. The passes are shorter because the codecs use all threads. I did not find out why the weight gradient is, and such machines vary by 15% between runs.
