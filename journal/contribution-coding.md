# Contributions as entropy-coded principal components

**Problem.** Of [the parts](token-ladder.md) that separate the swarm from synchronous Muon, exact contributions alone gained the most, 0.044 nats in two seeds. That was too much for a 2-bit quantizer,
whose noise is 0.13 of the signal's power.

**Method.** I took 24 replicas' gradients, of 1,280 tokens each, from three stages of `tiny` after 400 steps, and quantized their 16-row tiles. The noise was measured after
multiplying both sides by the inverse fourth root of the gradients' covariance, which is about what the outer optimizer does. That takes seconds, where a training run takes minutes and is noisier than the effect.

**Cause.** In that metric the noise was 0.33, and not 0.13. Whitening gave each row of the factored tile the same SNR. One or two input directions hold most of a gradient's power,
so the strongest row spread 13% of that power over all the weak input directions, which the optimizer amplifies. The noise of the links does not grow like this: it rises by a third in the same metric.

## Options, at 2 bits a value

| Quantizer | Noise |
|---|---|
| Cholesky whitening, then uniform levels (0.3.0) | 0.33 |
| That with a scale for each column | 0.24 |
| That with 4 bits for the first two rows, and 1 for the last four | 0.32 |
| Principal components with those bits | 0.21 |
| Principal components with the best whole number of bits each | 0.19 |
| Cholesky rows with an ideal entropy coder | 0.16 |
| Principal components with an entropy coder; the step is constant | 0.106 |
| **The step follows the fourth root of a row's RMS** (kept; measured on the real payloads) | **0.109** |
| The step follows its square root | 0.125 |
| The kept form with unbiased instead of least-squares scales; with a dead zone; with a context from earlier rows | 0.116; 0.112; 0.109 |
| For comparison, the old quantizer at 3 bits | 0.097 |

In training, the new codec gained **0.018 ± 0.007 nats** (a regression over 72 runs of 1,000 steps, with the constant step). A constant step rounds the weakest rows to zero at 1 bit,
which stored runs use, so I kept the fourth root.

- The payload keeps its fixed size, plus 16 bytes. The encoder searches for the step that fills it, and leaves under 1% unused.
- The rotation costs no more bytes. Both sides derive it from the Cholesky factor that was already sent, with three Jacobi sweeps. It is orthogonal even if they have not converged.
- A tile of 128 x 5,888 takes 6 to 10 ms to encode and 3 to 5 ms to decode (measured on one core of a shared machine). For a whole stage that is about 1.5% of eight cores.
- On a synthetic tile of that shape with singular values of 1/i, the noise is 0.12 of their squares' geometric mean. The gain on real gradients of that width was not measured.
- A tile with more rows than columns is no longer whitened, and takes 4 bits. `20b` has none.

The 4-bit local updates add 0.04 in the same metric. Exact updates gained 0.000 ± 0.003 nats, so they stay.

## Where the bytes go

| Change | Nats |
|---|---|
| **2 bits for the published embedding and head**, instead of half a bit (kept) | -0.026 ± 0.007 |
| 1 bit for them | -0.014 ± 0.008 |
| Half a bit moved from contributions to all published tiles (four seeds each) | +0.003 |
| Half a bit moved from each link to all published tiles (one seed) | +0.03 |

[An earlier study](long-runs.md#bytes) had dropped the first row, after one regression for it and one against it. Only the end stages pay for it, and they send half of the hops' bytes.
`plan` projects the same goodput and upload, and a save of 106 s instead of 90 s. The regression did not charge that delay, but the benchmark does.
