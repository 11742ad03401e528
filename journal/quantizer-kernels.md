# Activation and tile quantizers

This is the fixed-rate tensor format. [entropy-coding.md](entropy-coding.md) describes its successor as the default.

Links bound the swarm, so activation bytes are throughput. Earlier research trained at 6 bits and diverged at 4, and
blamed a quantizer that clips. The goal was the lowest error a byte without clipping, and 5 or 4 bits that train.
Everything here is measured on one core of an AMD EPYC (Zen 5), unless marked simulated.
The training runs predate commit 0f44bb2, which lowered the initial embedding RMS from 1.0 to 0.6.

## Error a byte

`benchmarks/activation_formats.py error`. Activations and gradients come from the stage boundaries of a trained `tiny`
(`--stage-count 8 --step-count 250`), a trained `small` (`--step-count 150`) and SmolLM2-135M-Instruct (width 576), which
has real outlier channels and massive first-token rows. Cells are SNR in dB for activations / gradients at 4 bits, with
side information charged at 6.02 dB a bit. All rows but the last are simulated in numpy.

| Format | tiny | small | SmolLM2 |
|---|---|---|---|
| One scale a row, uniform levels | 19.1 / 18.8 | 18.7 / 18.7 | 5.3 / 16.4 |
| One scale for 32 values | 18.6 / 18.4 | 19.5 / 19.5 | 13.4 / 19.2 |
| Hadamard rotation, one scale a row | 18.9 / 18.7 | 18.3 / 18.7 | 18.2 / 18.3 |
| Rotation + one scale for 32 values | 18.4 / 18.3 | 19.3 / 19.5 | 21.2 / 19.8 |
| Rotation + a scale for each column | 18.8 / 18.4 | 18.5 / 18.5 | 21.7 / 18.1 |
| Rotation + subtracting the chunk's center | 20.9 / 18.0 | 21.3 / 18.1 | 21.0 / 17.7 |
| Rotation + companded levels | 18.7 / 18.7 | 19.8 / 20.0 | 20.0 / 20.1 |
| Rotation + bits allocated by row scale | 18.7 / 22.1 | 18.0 / 21.3 | 18.1 / 21.5 |
| Rotation + center + ideal entropy coder | 23.1 / 20.3 | 24.6 / 21.5 | 25.3 / 21.8 |
| Rotation + center + companding + allocation | 20.6 / 21.1 | 22.2 / 21.7 | 22.7 / 22.5 |
| **Production** (the row above + a gain a row) | **19.8 / 20.8** | **21.8 / 21.7** | **22.6 / 22.7** |

- Rotation gains nothing on our small models and 13 dB on a mature one. Testing only on `small` would have dropped it.
- The center helps activations and allocation helps gradients, whose rows differ widely in norm. Each costs the other
  direction under 1 dB, so one format serves both.
- Entropy coding would add about 2.8 dB (0.45 bit) on activations. It was left for later: chunks would vary in size,
  and a serial coder was expected to cost several times the present 1 ns a value. It turned out to cost twice.

## Bias, not clipping, is what diverged

`benchmarks/activation_formats.py train` runs synchronous Muon through quantized links. The first version of the format
had a fixed rotation and no gain. It never clipped and had 22 dB at 4 bits, yet `tiny` with 8 stages reached 1.98 against
1.31 unquantized, and its residual stream grew to an RMS of 10,000.

Wrong guess: the straight-through gradient treats forward noise as constant, so it rewards a larger norm. Correcting for
that reached only 1.80. Quantizing one direction at a time found the cause: forward only gave 1.35, backward only 1.97.
Variants of the backward quantizer alone, at step 100 (one-off edits of the benchmark):

| Gradient quantizer, 4 bits | Training loss | RMS at the last boundary |
|---|---|---|
| Fixed rotation | 2.23 | 463 |
| Fixed rotation + gain so that <x, q> = <x, x> | 2.27 | 720 |
| Fixed rotation, radial component removed | 1.86 | 15 |
| No rotation, uniform levels, one scale a row | 1.88 | 20 |
| New random signs for each microbatch | 1.81 | 25 |
| **New random signs + gain** | **1.81** | **12** |
| Gaussian noise of the same power (control) | 1.82 | 11 |

Our reading: gradient rows recur (the same token and target), so a deterministic quantizer repeats the same error; the
loss is nearly flat in the scale of the residual stream, so nothing opposes that error, and Muon amplifies it. The
format now seeds the rotation from a hash of the chunk and stores a one-byte gain a row. Encoding stays deterministic.

Held-out loss in nats a byte, evaluated through the quantized links (a second figure is a second seed):

| Model, stages, steps | Unquantized | 8 bits | 7 | 6 | 5 | 4 | 3 |
|---|---|---|---|---|---|---|---|
| `tiny`, 8, 400, biased format | 1.306 | | | 1.312 | 1.411 | 1.984 | 2.130 |
| `tiny`, 8, 400 | 1.306, 1.308 | | | 1.305, 1.306 | 1.319, 1.324 | 1.364, 1.370 | 1.628 |
| `tiny`, 4, 400 | 1.368 | | | 1.372 | 1.373 | 1.406 | |
| `tiny`, 24, 200 | 1.389 | 1.395 | 1.398 | 1.410 | 1.455 | 1.665 | |
| `small`, 4, 300, biased format | 1.407 | | | | | 1.423 | 2.024 |
| `small`, 4, 300 | 1.407 | | | | 1.410 | 1.425 | |

Evaluated without quantization, as a saved step is, the 24-stage losses are 1.403, 1.434 and 1.606 at 6, 5 and 4 bits.

Noise adds up over links, so the bits must follow depth: 5 bits cost under 0.01 at 4 stages, 6 bits at 8 stages, and
7 bits at 24. At 4 stages, 4 bits cost 0.02 to 0.04. These are short synchronous runs of small models; the swarm's
delayed optimizer, long runs and wide models are not covered.
[activation-compression.md](activation-compression.md) has the bottlenecks.

## Audits

The sender declares scales, gains and a center, and any of them could widen the cells that an audit accepts. The bit
allocation is therefore derived from the scales instead of being sent, and `measure_activation_excess` adds the part of
each declared quantity that the replay does not justify. Each is continuous in the replay, so rounding differences
between honest CPUs give a small excess instead of a jump. The seed is not checked: any seed gives cells of honest size.

## Speed

`benchmarks/quantizers.py`, nanoseconds a value:

| Width | Activations: encode | decode | excess | 2-bit tile: encode | add |
|---|---|---|---|---|---|
| 64 | 1.8 | 1.4 | 2.5 | 1.5 | 1.0 |
| 256 | 1.2 | 1.0 | 1.4 | 0.33 | 0.08 |
| 1,024 | 1.3 | 1.2 | 2.1 | 0.33 | 0.09 |
| 5,888 | 4.0 | 2.4 | 3.4 | 0.28 | 0.09 |

Two encodings and two decodings a token add 21% to a `tiny` stage's compute, 5% to `small` and 2% to `medium`.
Packing tile codes in the loop that computes them did not vectorize (1.6 ns at 2 bits); a second loop over bytes did.
The SSE2, AVX2 and AVX-512 builds all pass the tests that pin the output's hash. ARM is untested.
