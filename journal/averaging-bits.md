# Fewer bits for averaging, and slow uplinks

**Problem.** A replica of an 834M stage uploads 2 bits a parameter as its contribution and 1 as published tiles: 310 MB.
The goal was half of that at no cost in loss. **It was missed, and the bits are unchanged.**

## Each change alone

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
  Low-rank contributions were not tried.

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
