# Entropy coding, and fewer bits for gradients

This is the format of 0.2.0. [row-prediction.md](row-prediction.md) and [noise-gradient.md](noise-gradient.md) replace its defaults.

## Problem

On `peer.toml` the swarm reached 75% of its upload limit and 2.5 times hivemind's rate. The guess was idle time and audit
traffic. An account of a middle stage's uplink (`benchmarks/uplink.py`, measured, commit 1b5e7c7) said otherwise:

| Activations | Gradients | Contributions | Publications | Audits, screens | Other | TCP, IP, TLS | Idle |
|---|---|---|---|---|---|---|---|
| 40.8% | 40.4% | 4.4% | 2.2% | 5.1% | 0.8% | 3.5% | 2.8% |

Removing every idle millisecond and all audits would gain 10%. Only smaller tensors could reach 3x.

All figures are from a Zen 5 virtual machine whose other cores were loaded.

## Where the bits are

The [fixed-rate format](quantizer-kernels.md) has an SNR of 25.3 dB on Gaussian rows at 5.1 bits, 5.4 dB short of the
rate-distortion bound. Uniform steps with an ideal entropy coder are 1.5 dB short. Rows also resemble each other. Prediction
gain in dB for activations, over the stage boundaries of each model (simulated in numpy, without side information):

| Predictor | `tiny` | `small` | SmolLM2-135M |
|---|---|---|---|
| The chunk's center (the fixed-rate format) | 3.7-5.0 | 3.8-5.1 | 3.3-3.9 |
| The most similar earlier row of 32 | 6.0-11.0 | 5.8-10.5 | 4.2-6.3 |
| Two such rows | 6.4-11.3 | 6.2-10.7 | 4.6-6.5 |
| Least squares on all earlier rows of 32 | 8.2-12.8 | 7.1-11.5 | 5.5-7.1 |
| The most similar earlier row of 128 | 10.2-16.7 | 8.3-14.7 | 5.9-10.1 |
| A Karhunen-Loève transform that both ends know | 4.0-6.9 | 7.0-13.0 | 5.6-6.5 |

One reference row takes most of what a chunk offers. Chunks of 128 rows would save another 0.3 to 0.9 bit, but a screen
downloads one chunk and would cost four times as much. The transform would be state that an auditor must share.
Gradients gain 0.3-1.5 dB from a reference, about the cost of naming it, so they are not predicted.

## The format

| Decision | Alternative | Reason |
|---|---|---|
| A new format | Lossless coding of the old one on the wire | Companded codes are nearly uniform already, and audit downloads would not shrink |
| Fixed noise, variable size | A fixed size, with rate control | A sender that overflows must coarsen its step, and an audit cannot tell that from cheating |
| Subtractive dither | A gain for each row | Unbiased for any input, without side information |
| Static prefix codes on pairs of values | rANS | Needs no gather or compress instruction. It is 0.13-0.15 bit above the entropy |
| One step for all gradient rows | A step for each row | Rows are summed; small rows then take about 1.4 bits |

The audit became simpler. A decoded value is within half a step of the exact one whatever the sender predicted it from,
so only the step is checked, against a continuous function of the replay.

Bits a value, headers included, and SNR in dB (measured):

| Tensor and format | `tiny` | `small` | SmolLM2-135M |
|---|---|---|---|
| Activations, fixed-rate 5 bits | 5.39, 29.1 | 5.10, 28.8 | 5.04, 28.9 |
| Entropy-coded at 4.5, center only | 5.20, 29.4 | 4.88, 29.0 | 4.84, 29.3 |
| **Plus a reference row** | **4.41, 29.4** | **4.26, 29.0** | **4.49, 29.3** |
| Gradients, fixed-rate 5 bits | 5.39, 29.0 | 5.10, 28.2 | 5.04, 28.9 |
| Entropy-coded at 5 | 4.65, 28.7 | 4.62, 28.7 | 4.50, 28.6 |
| **Entropy-coded at 3** | **2.97, 17.0** | **2.82, 16.9** | **2.71, 16.9** |

## Gradients need fewer bits

Activation noise changes the function that is trained. Unbiased gradient noise only adds to the much larger noise of
sampling. Held-out loss from `benchmarks/activation_formats.py train`, synchronous, two seeds for `tiny`:

| `activation_bits`, `gradient_bits` | `small`, 4 stages, 300 steps | `tiny`, 8 stages, 400 steps |
|---|---|---|
| Unquantized | 1.406 | 1.314, 1.314 |
| Fixed-rate 5 | 1.416 | 1.315, 1.319 |
| 4.5, 8 | | 1.315, 1.314 |
| 4.5, 4 | | 1.318, 1.323 |
| **4.5, 3** | **1.415** | 1.321, 1.322 |
| 4.5, 2.5 | | 1.330, 1.326 |
| 4.5, 2 | 1.424 | 1.344, 1.342 |
| 5, 3 | | 1.318, 1.313 |
| 4, 3 | 1.422 | 1.332, 1.342 |
| 3.5, 3 | 1.417 | 1.348, 1.364 |

| `tiny`, 24 stages, 200 steps | Unquantized | Fixed-rate 7 | **6.5, 5** | 6.5, 4 | 6.5, 3.5 | 6, 4 |
|---|---|---|---|---|---|---|
| Seed 0 | 1.403 | 1.404 | 1.410 | 1.417 | 1.420 | 1.410 |
| Seed 1 | 1.426 | 1.423 | 1.432 | 1.433 | 1.436 | 1.436 |

The defaults are 4.5 and 3 up to 6 stages, 5.5 and 4 up to 12, and 6.5 and 5 beyond. At 24 stages they cost about 0.008
against the fixed-rate format, for 26% less upload. The middle setting is interpolated, and long runs are not covered.

## In the swarm

`benchmarks/headline.py --duration-s 60` on 13 cores, three alternating rounds with seeds 1 to 3, activations kept in all:

| Setting | Bits sent | Tokens/s | Round trip | Final loss |
|---|---|---|---|---|
| `entropy_coding = false` | 5.16 + 5.13 | 33,356; 33,108; 33,109 | 1.08 s | 1.420; 1.398; 1.421 |
| `gradient_bits = 5`: the same noise | 4.22 + 4.65 | 38,518; 37,802; 38,245 | 1.00 s | 1.381; 1.392; 1.381 |
| **Default** | 4.33 + 2.85 | **47,334; 47,991; 46,207** | 0.84 s | **1.316; 1.318; 1.327** |
| Default on links of 29.5 Mbps (two runs) | 4.10 + 2.86 | 33,245; 34,781 | 1.00 s | 1.411; 1.395 |

Entropy coding gains 15%, and the gradient's bits another 24%. The last row is the control: at the old token rate, the
loss is the old one. At the full rate the loss *at equal tokens* is higher, about 1.54 at 2.0M, because those tokens
arrive in fewer steps and before the learning rate has decayed. `queue_factor` trades that back (one run each):

| `queue_factor`, `step_interval_s` | 4, 1.0 | 2.5, 1.0 | 2.5, 0.75 | 1.5, 0.75 |
|---|---|---|---|---|
| Tokens/s | 47,334 | 44,176 | 42,649 | 37,759 |
| Final loss | 1.316 | 1.309 | 1.299 | 1.300 |

The first run of the new format still recomputed activations. It reached only 41,000 tokens/s, with the uplink 17% idle:
the bottleneck had moved to the CPU, and [keeping activations](kept-activations.md) moved it back.

## Costs

- **CPU.** For `small`, encoding takes 2.0 ns a value for activations and 1.2 for gradients, and decoding 1.6, against
  0.9 each before. For `tiny` they are 3.8, 1.9 and 1.6 against 1.35. `entropy_coding = false` remains for that case.
- **Audits.** A wider cell hides a larger error in a gradient; [verification.md](../docs/design/verification.md) has the limit.
- **Share of the roofline.** Averaging costs bytes a step, not a token, so it weighs more when tensors shrink and steps
  shorten. `small` stays near 76% of the limit at the bits that it sends.

## Not built

| Idea | Estimate |
|---|---|
| Entropy coding of tiles | Gaussian 4-bit and 2-bit codes have entropies of 3.76 and 1.90 bits: 0.4% of the uplink |
| Aggregating a middle stage's tiles on the half-idle end stages | Every contribution then leaves its replica: 4 bits a parameter instead of 2.67 + 1.33 |
| Fetching an audit's inputs from the end stages | Under 2% of the uplink at 4 stages, and nothing in a deep pipeline |
| Claiming a batch before the last stage receives it | Saves one round trip to the coordinator of 0.84 s, but a rerouted microbatch would have lost its claim |
