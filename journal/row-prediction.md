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
below 512 keep the old format by default. The threshold is a guess; no wider model ran in a swarm with prediction.
The SSE2, AVX2 and AVX-512 builds pass the tests
that pin the bytes, and the corrupted streams of those tests pass under AddressSanitizer.

## Not built

| Idea | Estimate |
|---|---|
| A trellis quantizer | 0.17 bit with 8 states. Its error has no bound for each value, on which inexact audits rely |
| Contexts across the sequences of a microbatch | 0.2 bit on `tiny`, nothing at a microbatch of one sequence. A screen would download several sequences |
| Predicting from tokens | The receiver has no embedding, and an earlier row with the same token already serves as one |
| Sending a stage's change instead of its output | The receiver does not have the stage's input |
| A vectorized coder of 16 lanes | Perhaps half the CPU time, for 48 more bytes a chunk |
