# Half the bits for averaging, and slow uplinks

**Problem.** A replica of an 834M stage uploaded 2 bits a parameter as its contribution and 1 as published tiles: 314 MB,
which bounded the step. The goal was half of that at no cost in loss. **`20b` now sends 166 MB: a whitened contribution
of 1 bit, and published tiles of half a bit.** In runs of 100 steps it costs about 0.01 nats at 8 replicas and
nothing at 128. In runs of 600 steps it costs 0.014 ± 0.03.

**Method.** Emulated held-out loss of `tiny` in 3 stages of 8 replicas, on English text, with 100 steps of 2,048 tokens a
replica and exact links. Paired runs differ by about 0.01. `benchmarks/alternatives/sparse_tiles.py` has most of the
quantizers. The runs precede the doubled embedding rate and `min_offset_hop_count`.

## Contributions

One seed, with 1-bit published tiles. Vocabulary tiles have 2 bits unless the row says "all".

| Contribution | Bits | Loss |
|---|---|---|
| 8 bits, all | 8 | 3.780 |
| 2 bits | 2 | 3.805 |
| Sign, all | 1 | 3.886 |
| Sign after a rotation, all | 1 | 3.854 |
| Sign | 1 | 3.835 |
| Sign of the whitened tile | 1 | 3.815 |
| **The same, multiplied by the factor again** | **1 + the factor** | **3.809** |
| The largest 23% of the whitened tile, at their entropy (a dead-zone quantizer) | 1 | 3.797 |
| The largest 3% with 95% error feedback, as in SparseLoCo | 0.22 | 3.934 |
| Half the rank at 2 bits, in the subspace of earlier published updates | 1 | 3.882 |
| Half the rank at 2 bits, in its own leading subspace | 1 + the basis | 3.814 |
| A random half of the tiles at 2 bits | 1 | 3.834 |

- **The damage was in the weak directions.** A few singular values set the level of white noise, and the outer step
  amplifies the rest. Whitening gives all directions the same SNR. It recovers most of the second bit.
- **Vocabulary tiles took more than half of the cost of 1 bit.** They are 3% of `20b`, so they keep 2 bits.
- Published updates are orthogonalized, so they have no leading subspace to share.
- The dead-zone quantizer keeps 66% of the variance against 64% for the sign, so its lead is probably noise. A simulated
  trellis quantizer (71%) gained 0.007. Neither was built: one makes sizes vary, and the other needs a Viterbi search.

## Published tiles

Half a bit is the sign of the largest of every 8 values. It keeps 40% of the variance, which equals an entropy-coded
ternary tile at a fixed size; the bound is 50%. Error feedback delivers the rest later.

| Published, with 2-bit contributions | Seed 1 | Seed 2 |
|---|---|---|
| Exact, no lookahead | 3.787 | |
| 1 bit | 3.805 | 3.814 |
| 1 bit, 0.75 times the rate | 3.788 | 3.787 |
| **Half a bit, lookahead 0.5** | 3.791 | 3.811 |
| Half a bit, lookahead 0; 1.2 | 3.815; 3.801 | |
| The largest of 16 (0.31 bit) | 3.797 | 3.825 |

Half a bit seemed to beat one, but it also lowers the effective rate, so the text runs below lower the rate of both: to 0.7, and to 0.8 and 0.9 with 32 and 128 replicas.
The first attempt had no lookahead. Limits of the target and the residual that are 1.5 times higher changed no loss measurably.
They lower the error of a constant direction from 0.32 to 0.21.

## Both together

| Shape | 2 + 1 bits | Whitened 1 + 0.5, not restored | **Restored** |
|---|---|---|---|
| 8 replicas, two seeds | 3.772, 3.787 | 3.779, 3.799 | 3.791, 3.794 |
| 32 replicas | 3.579 | 3.583 | 3.585 |
| 128 replicas | 3.508 | 3.495 | 3.487 |
| Tiles of 16 rows, which are bands as in `20b` | 3.852 | 3.827 | 3.819 |
| 8 stages, bytes, default rates, two seeds | 1.523, 1.518 | | 1.512, 1.522 |
| 24 stages, bytes, quantized links, flags in 10% of steps | 1.430 | 1.453 | |

The cost falls as replicas are added, because the step then has more tokens than it needs. The bits do not follow the
replica count: a run's configuration is fixed, its replica count is not, and a contribution below 1 bit was not
measured at 128 replicas.

**Wrong guess: the aggregator need not undo the whitening**, since it discards the singular values anyway. That version
was the default for half an hour. Runs of 600 steps contradicted it:

| 600 steps, by seed | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| 2 + 1 | 3.195 | 3.100 | 3.099 | 3.082 | 3.121 | 3.251 |
| 2 + 0.5 | 3.102 | 3.080 | 3.102 | | | |
| Plain 1 + 0.5 | 3.153 | 3.207 | | | | |
| Rotated 1 + 0.5 | 3.279 | 3.267 | | | | |
| Whitened 2 + 1, not restored | 3.242 | | | | | |
| Whitened 1 + 0.5, not restored | 3.256 | 3.125 | 3.187 | | | |
| Restored with an exact symmetric factor | 3.127 | 3.080 | | | | |
| **Restored with an 8-bit Cholesky factor** | 3.127 | 3.257 | 3.128 | 3.081 | 3.093 | 3.246 |

Results fall into two groups, near 3.10 and near 3.25. We read that as the early or late arrival of a phase transition,
and did not examine the heads. The chosen format is 0.014 behind on average, with a standard error of 0.03; without seed 2
it is 0.014 ahead. Over steps 60 to 300, before the groups separate, its training loss is 0.01 lower in each of the first
three seeds. The evidence against unrestored whitening comes mostly from seed 1, so the choice also rests on the
restored contribution being unbiased.

**Costs.** The factor of a 128-row band is 8% of a contribution. It would be 4 bits a parameter for a square tile, so only
`20b` whitens. On a loaded Zen 5 core, a replica's contributions take 7.6 s to encode instead of 1.4, and 2.5 s to decode
instead of 0.1 (one tile, scaled). A contribution is still a function of its updates alone: no residual can carry a stale
or flagged gradient, and an audit compares bytes. An emulation charges `tiny`'s square tiles the bytes of `20b`'s bands.

## The first attempt

It concluded that 1.5 bits cost 0.05 nats, and kept 2 + 1.

Emulated held-out loss of `tiny` with 4 stages, 32 replicas and 100 steps of 140,000 tokens; one seed, so differences
below 0.01 mean little. Ternary tiles keep the signs of each row's largest values, and are charged their entropy.
`benchmarks/alternatives/sparse_tiles.py` runs them. The optimizer's defaults were those of 0.2.0.

| Contribution | Published | Bits | Loss |
|---|---|---|---|
| 8 bits | 2 bits | 10 | 1.441 |
| 2 bits | 2 bits | 4 | 1.450 |
| **2 bits** | **1 bit** | **3** | **1.450** |
| Ternary, 50% | 2 bits | 1.5 + 2 | 1.457 |
| Ternary, 50%, after a random rotation | 2 bits | 1.5 + 2 | 1.457 |
| 1 bit | 2 bits | 1 + 2 | 1.488 |
| 1 bit, after a random rotation | 2 bits | 1 + 2 | 1.468 |
| 1 bit, 90% error feedback | 2 bits | 1 + 2 | 1.523 |
| Ternary, 23% | 2 bits | 1 + 2 | 1.483 |
| Ternary, 23%, 30% error feedback | 2 bits | 1 + 2 | 1.482 |
| Ternary, 8.3% | 2 bits | 0.5 + 2 | 1.543 |
| Ternary, 8.3%, 90% error feedback | 2 bits | 0.5 + 2 | 1.637 |
| 2 bits | Ternary, 8.3% | 2 + 0.5 | 1.482 |
| 2 bits | Ternary, 3% | 2 + 0.22 | 2.176 |

The best way to 1.5 bits, 1 rotated + 0.5, would cost about 0.05 nats (the sum of two rows).

- **Wrong guess: many replicas average the noise away.** A contribution is mostly sampling noise, and quantization noise
  is proportional to it. Both shrink alike with more replicas, so 1 bit multiplies the gradient's variance by 1.57 at any
  replica count, and 2 bits by 1.13. It is free only when a step has far more tokens than it needs.
- **Wrong guess: error feedback would rescue sparse contributions**, as in SparseLoCo. It made them worse. Our reading is
  that it turns noise into delay, which already limits this optimizer. It would also be state that a tile check needs.
- An ideal entropy coder would save 0.1 to 0.25 of the 3 bits at the same noise (arithmetic), and make tile sizes vary.


## Tiles by uplink

With 2 + 1 bits, a replica below 2/3 of the typical rate needs as long for its own contribution as the others need for
the whole round. Its best share of the tiles is therefore zero, and proportional shares would only soften the delay.
Such a replica now gets no tiles, unless its contribution takes under a tenth of a step. A high reported rate earns
nothing, so a cheater cannot collect tiles with it.

Measured with `benchmarks.averaging` on loopback: 51M parameters, 16 replicas at 10 Mbps, four of them at half that
(`--slow-fraction 0.25`), three alternating rounds.

| Aggregators | Last replica, s | Contributions applied |
|---|---|---|
| All 16 | 25.7, 25.8, 25.6 | 91.1% |
| **The 12 fast ones** | **17.4, 17.3, 17.4** | 89.6% |

A slow replica's contribution is cut short by the grace period either way, and it no longer has tiles of its own that
always include it. Rates here are known from the shaper; on a real link they are the transport's estimate.
