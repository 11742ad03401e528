# Predicting a row from its whole sequence

**Problem.** At 24 stages a hop uploaded 6.1 + 4.8 bits a value on bytes, and 6.7 + 5.2 on English text. This entry is
about fewer bytes at the same noise. [noise-gradient.md](noise-gradient.md) is about tolerating more noise.

## Where the redundancy is

Ideal bits a value for activations at the noise of 4 bits (simulated in numpy; the middle boundary of a trained model
of 24 stages, and layers 6 and 18 of SmolLM2-135M-Instruct on 1,024 tokens). References are charged for.

| Predictor | `tiny`, bytes | `tiny`, text | `small`, bytes | SmolLM2 |
|---|---|---|---|---|
| 0.2.0: the center and one of 32 rows | 3.38 | 3.62 | 3.52 | 3.68, 3.73 |
| Several of 32 rows | 3.32 | 3.58 | 3.40 | 3.63, 3.66 |
| Several of 128 rows | 2.89 | 3.20 | 3.05 | 3.28, 3.43 |
| **Several of 512 rows** | 2.69 | 2.99 | 2.67 | 2.92, 3.23 |
| A Karhunen-Loève transform learned from 512 earlier rows | 3.53 | 3.62 | 3.07 | 3.24, 3.46 |
| Three of 512 rows, then that transform on the residual | 2.66 | 2.98 | 2.61 | |

Rows form clusters, so a sparse predictor beats the best Gaussian model, and leaves a nearly white residual. Gradients
gain only 0.01 to 0.14 bit from 512 rows. `benchmarks/alternatives/tensor_predictors.py` repeats the comparison.

Wrong guesses:

- **Transform coding would be the main gain.** An oracle transform saves 0.3 to 0.8 bit on `tiny` and 0.9 to 1.3 on
  SmolLM2, but learning it costs most of that, and a shared one is state that every auditor would need.
- **Noise should be shaped.** Noise in proportion to the signal's covariance loses 0.1 to 1.0 bit against white noise,
  by the Fisher information of the same tensors. The best noise for each channel gains at most 0.05 bit, even with
  SmolLM2's outlier channels.

## The format

Orthogonal least squares adds references while each saves more bits than it costs, so the same rule fits every width.
A context never crosses a sequence chunk, so chunks still travel one by one, and a screen still downloads only the
first 32 rows. An audit's window now starts at a context. Steps, dither and cells are those of 0.2.0, so the noise and
the audit's bound are too. A weight scales a unit vector, which keeps forged chains of references finite.

A range coder replaces the prefix codes. Its distributions know the dither, and go below one bit a value.

Measured bits a value, headers included, at 4.5 + 3:

| Format | `tiny`, text | `small`, bytes | SmolLM2, layer 12 |
|---|---|---|---|
| 0.2.0 | 4.86 + 3.21 | 4.43 + 2.66 | 4.65 |
| Range coder, several of 32 rows | 4.61 + 2.90 | 4.23 + 2.43 | 4.46 |
| **The whole sequence, up to 512 rows** | **4.22 + 2.78** | **3.57 + 2.36** | **3.87** |

**CPU.** On a loaded Zen 5 core, `small` encodes in 12 + 10 ns a value and decodes in 8 + 6, against 3 + 2 and 2 + 2.
Four coder states instead of two saved a sixth of the decoding and cost 0.02 bit on `tiny`. The profile is flat: the
coder takes about half and the Gram matrix a fifth. For `20b` that is about 0.5 s a hop (projected).
That made `small` slower at 40 Mbps and 27% faster at 8 Mbps ([the runs](noise-gradient.md#in-real-swarms)), so widths
below 512 kept the old format until the next section.
The SSE2, AVX2 and AVX-512 builds pass the tests
that pin the bytes, and the corrupted streams of those tests pass under AddressSanitizer.

## A faster coder

The range coder took two fifths of the codec's time: a division to encode, and a search to decode. A table-based ANS coder
needs neither, and writes headers as plain bits. It has 1,024 states, and 4 dither phases instead of 8. `small` at 4 + 3
bits, on a loaded core, where repeated timings differ by up to a fifth:

| Format | Bits a value | Encoding, ns a value | Decoding |
|---|---|---|---|
| 0.2.0 | 3.60 + 2.73 | 3.6 + 2.6 | 3.0 + 2.9 |
| Prediction, range coder | 2.643 + 2.123 | 11.9 + 11.2 | 7.5 + 6.8 |
| **Prediction, tANS** | 2.643 + 2.126 | 10.0 + 9.6 | 4.8 + 4.6 |

That is 2.5 times the old format's time instead of 3.1. The Gram matrix is now the largest part, at a fifth. A range coder of 16
lanes was not built: it needs a gather for each symbol, one version for each instruction set, and 48 more bytes a chunk.
The AVX2 and AVX-512 builds and an SSE2 build under AddressSanitizer pass the tests that pin the bytes.

**Prediction is now the default from width 256.** It gains where the uplink is the limit, and is about even where the CPU is.

## Time to a loss

Measured on one machine with 8 virtual cores, on which workers waited for a core 35 to 70% of the time. One run a row. The
learning rate decays over each run's own length. Other defaults changed between the runs marked * and the rest.

| `scenarios/upload_bound.toml` | Length | Tokens/s | Steps | Round trip | Final loss |
|---|---|---|---|---|---|
| Release 0.2.0, two seeds | 180 s | 7,125; 7,390 | 33; 35 | 6.4 s | 1.535; 1.529 |
| Prediction | 90 s | 7,589 | 27 | | 1.779 |
| Also 3.5 + 2.5 bits a hop, and 2 + 1 for averaging | 90 s | 8,459 | 35 | 3.3 s | 1.700 |
| Also `microbatch_size = 1` | 90 s | 7,131 | 42 | 2.5 s | 1.654 |
| Instead `max_window_size = 9` | 90 s | 5,905 | 49 | 2.0 s | 1.656 |
| That, `max_staleness = 3` and 1.35 times the rate | 90 s | 5,035 | 61 | 2.4 s | 1.764 |
| Defaults* | 120 s | 9,054 | 30 | 6.1 s | 1.633 |
| `max_window_size = 10`* | 120 s | 4,928 | 51 | 2.7 s | 1.547 |

**Half of 0.2.0's time was missed;** the best run is about 1.5 times sooner. Bytes are no longer the limit there. Hops were
half of the upload, and a small window beat the default with half of the tokens, so the run is short of steps.

`scenarios/peer.toml` ran at half speed for 80 s, which stands for 40 s: half the rate, and twice the delay, the step
interval and the pass durations.

| Setting | Tokens/s | Steps | CPU time of the passes, µs a token | Final loss |
|---|---|---|---|---|
| No prediction | 20,576 | 38 | 160 | 1.532 |
| Prediction | 18,527 | 39 | 183 | 1.541 |
| Also 2 + 1 bits for averaging instead of 4 + 2 | 19,731 | 39 | | 1.580 |
| Also half the `step_interval_s` | 14,848 | 46 | | 1.567 |
| Also 1.36 times the rate | 15,277 | 47 | | 1.572 |
| Defaults*, with prediction | 15,840 | 39 | 200 | 1.569 |

**1.485 in 40 s was missed by 0.05 to 0.08 nats.** The codec takes about 6% of the passes' time without prediction (from
the timings above), and 18% with it. `small` keeps its 4 + 2 bits for averaging.

## Not built

| Idea | Estimate |
|---|---|
| A trellis quantizer | 0.17 bit with 8 states. Its error has no bound for each value, on which inexact audits rely |
| Contexts across the sequences of a microbatch | 0.2 bit on `tiny`, nothing at a microbatch of one sequence. A screen would download several sequences |
| Predicting from tokens | The receiver has no embedding, and an earlier row with the same token already serves as one |
| Sending a stage's change instead of its output | The receiver does not have the stage's input |
| Quantizing a stage's output on its input's lattice, so that noise does not accumulate | It gains only if a stage changes a value by under a tenth of a step. A change of a quarter of the deviation is 2 steps at 5 bits and half a step at 3 |
| Forwarding an earlier stage's codes beside the changes since | Two streams at the same noise take more bits than one, unless the changes are below the noise |
| Gradient bits by the number of stages that the noise reaches | 0.17 bit of the gradient on average at 24 stages, but the last stages would upload more than now |

## One format, on all threads

Three formats existed: fixed-rate, that of 0.2.0, which `tiny` used, and this one. At the width of `20b` the codec took 0.5 s a hop on one thread while seven waited.

| Option | Result |
|---|---|
| Encode and decode on another thread | 1.07 times a hop's rate. The scheduler needs a second job in flight, and a microbatch still waits for the whole codec |
| A wavefront over the chunks of the existing format | A weight's step depended on the decoded norm of its reference, so prediction stays serial: up to a third of the time |
| **Send each row's norm, to an octave** | Chosen. The headers then determine all weights, and prediction splits by columns. It costs 0.03 to 0.06 bit a value at width 64, and nothing measurable from 256 |

The other phases split by chunks. A band of 64 columns keeps its references in the cache, the Gram matrix uses fused multiply-adds, and the low bits of four codes are written together.
The table has the sum of encoding and decoding an activation at 5 bits and a gradient at 4, on synthetic rows with 40 clusters, as the best of 10 to 200 calls on a loaded Zen 5.

| Width | Format | ns a value | Bits a value |
|---|---|---|---|
| 64 | 0.2.0 | 8.9 | 5.51 + 4.48 |
| 64 | 0.3.0's prediction | 22.9 | 5.10 + 4.22 |
| 64 | **New** | 15.9 | 5.16 + 4.25 |
| 256 | 0.3.0's prediction; **new** | 20.2; 15.1 | 4.78 + 4.13; 4.77 + 4.13 |
| 5,888 | 0.3.0's prediction | 31.3 | 3.94 + 4.11 |
| 5,888 | **New,** on one thread; on four | 25.6; 9.0 | 3.94 + 4.11 |

In a swarm of `tiny` workers the caches are cold, and decoding one sequence took six times as long as in this benchmark. Building the chunks' bounds with one numpy call instead of
three took encoding and decoding from 369 + 342 µs to 304 + 236, and prefetching the coder's tables to 284 + 185. The format of 0.2.0 took 150 to 210 µs for each.

**`tiny` did become slower.** In six alternated pairs on an idle machine, the median hop took 7.8 ms instead of 6.2 with eight sequences, and 1.6 instead of 1.2 with one. By a profile, the codec causes about a third of that,
and copying and recomputing [traces](kept-activations.md#6-bit-traces-with-the-current-weights) most of the rest. It sends 6% fewer bytes. The two older formats are deleted nevertheless, so that every test runs the codec of `20b`. Release 0.3.0 has their source.
