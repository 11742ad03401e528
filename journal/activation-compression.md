# How many bits an activation needs

**Problem.** Workers are upload-bound, so throughput is inversely proportional to the bits of an activation and its
gradient. The question is the loss at equal time. All figures are emulated held-out nats a token, from one seed
(noise about 0.01 to 0.02); `journal/optimizer.md` describes the method and `journal/quantizer-kernels.md` the codec.

## `small`, 4 stages, 100 s

| Link | Equal tokens (4.4M) | Equal time on a full uplink |
|---|---|---|
| Exact | 1.197 | |
| 8 bits | 1.202 | |
| 6 bits | 1.208 | 1.218 (3.7M tokens) |
| 5 bits | 1.201 | 1.201 (4.4M) |
| 4 bits | 1.214 | 1.180 (5.6M) |
| 3 bits | 1.263 | |
| 4 bits, plain stochastic rounding with one scale a row | 1.231 | |
| Bottleneck of 128 channels at 5 bits (2.5 bits a value) | 1.226 | |
| Bottleneck of 64 channels at 5 bits (1.25) | 1.264 | |
| Bottleneck of 32 channels at 8 bits (1.0) | 1.330 | |

## `tiny`, 24 stages, 3.5M tokens

| Exact | 7 bits | 6 bits | 5 bits | 4 bits |
|---|---|---|---|---|
| 1.452 | 1.455 | 1.461 | 1.481 | 1.618 |

## Findings

- **Bias matters more than noise.** With the first native codec, which was biased,
  4 bits cost 0.044 and 3 bits ended at 1.970 despite twice the tokens. Plain stochastic rounding at 4 bits costs 0.034.
  The unbiased codec costs 0.017 at 4 bits and still trains at 3.
- **Noise accumulates with depth.** 4 bits cost ten times more over 23 boundaries than over 3 (the widths differ too).
- **The bottleneck** sends only the first channels of the residual stream; the receiver fills the others from a fixed
  random embedding of the token, and the stages learn to use that interface. It beats quantization below 3 bits:
  1.25 bits a value give the loss of 3-bit activations. It is not free, as 4x compression costs 0.06 at width 256, and
  nothing here supports 100x. Wider models may have more to spare.
- My first bottleneck runs scored 3.2 to 4.2, because I evaluated the weights as a plain Llama. That is also why it stays
  in the benchmark: the bottleneck is part of the model, so the export would not load as one.

## Choice

5 bits up to 6 stages, 6 up to 12, and 7 beyond. Runs here are short, and a noise floor should matter more as the loss
falls, so the defaults are the fewest bits that cost under 0.005 at equal tokens. For a short, link-bound run of
4 stages, set `activation_bits = 4`. Depths between 4 and 24 are interpolated.

These are the bits of the fixed-rate format. [entropy-coding.md](entropy-coding.md) keeps the same activation noise with
fewer bits and gives gradients their own setting. Its 3.5 bits a value cost no measurable loss, which narrows the
bottleneck's lead: 128 channels would save another 30% of the upload for 0.025 nats.
