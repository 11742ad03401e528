# Error feedback for contributions, and the multiplier's causes at 4,000 steps

**Problem.** The token multiplier is 1.7 to 2.1 with the formats of `20b`, and [three](long-runs.md) [earlier](token-ladder.md) [studies](run-length-multiplier.md) did not move it. The goal is 1.5.
**The product is unchanged, so the goal is missed.** In an emulation, error feedback at each contributor lowers the multiplier from about 1.7 to between 1.5 and 1.6 at equal bytes, but it conflicts with promise 2 and with the audit of a contribution.

**Method.** Figures are emulated with `benchmarks/convergence/fast`, with kept traces, unless they say otherwise. Its `feedback_results.jsonl` has every run. The model has 4 stages and width 64, with the delays and faults of `20b`.
Links have 4 + 3 bits, which gives 3 boundaries the total noise of `20b`'s 23. Cells are held-out nats of one run each.

Runs from random weights differ by 0.015, according to when they learn to copy from the context, and that hid most earlier effects. Here every run starts from weights that synchronous Muon trained on 4.6M other tokens (`input_weights`).
One pair of seeds from the same weights then differed by 0.001, and I treat differences up to 0.003 as noise. The multiplier counts only the tokens after that start.

## The causes

The long runs have 4,000 steps of 5,120 tokens of C source, and 4 replicas. The screens have 400 steps of 10,240 tokens, 8 replicas, and links of 3.5 + 2.5 bits, with twice the noise. Each row removes one cause.

| Removed | Screen | 4,000 steps | Multiplier |
|---|---|---|---|
| Nothing | 2.154, 2.155 | 2.006 | **1.72** |
| Flags and crashes | -0.007 | **-0.013** | 1.49 |
| The quantization of activations; of gradients; both | -0.008; -0.008; -0.013 | both: -0.008 | 1.58 |
| That of contributions and local updates | -0.012 | -0.006 | 1.60 |
| The save's delay; the round trip | -0.008; -0.005 | both: -0.001 | 1.69 |
| The quantization of published tiles, with half the lookahead | -0.003 | not run | |
| Tiles, compared with exact contributions | 0.000 | not run | |
| Local steps | +0.007 | not run | |
| All but the tiles, at the swarm's rates | -0.041 | not run | |
| Synchronous Muon | -0.053 | 2.021 at 2,000 steps, 1.989 at 2,800 | 1 |

The reference is the best of three rates in the screen, and of two, which differed by 0.001, at 2,000 steps. Its other lengths have the lower of those two. A smaller step would favour it further.

**No cause dominates.** The four long ablations sum to 0.028 nats, of a gap of about 0.05 to the extrapolated reference. I did not split the rest; in the screen, 0.012 remained between the swarm's settings without any cause and the reference's own.
I expected the delay to be the largest part. It matters in the screen, but not at 4,000 of these steps, which are far below the critical batch. `20b` is near that batch, so its delay probably costs more.

## The attempt

Quantization as a whole is the largest part in the screen, and equals the flags at 4,000 steps. The weights sum all steps, so the noise of each contribution stays in them.
With **error feedback**, a replica adds what its codec lost to its next contribution, and the noise of the sum stops growing. [An earlier trial](delay-and-compression.md) fed back half of the error at 2 bits, and saw only noise.
There is little to gain at 2 bits, but feedback makes the second bit unnecessary, and its bytes can go elsewhere.

`python -m benchmarks.convergence.contribution_feedback` measures the production codec on synthetic gradients of a `20b` tile, with the error stored in 4 bits:

| Noise over the sum's power | 2 bits | 1 bit | Half a bit |
|---|---|---|---|
| Without feedback, at any length | 0.16 | 0.46 | 0.67 |
| With feedback, over 8 steps; over 64 | 0.025; 0.005 | 0.12; 0.024 | 0.31; 0.072 |

The **candidate** has 1-bit contributions with feedback, and one more bit on both links. Its accumulator also starts with the last local update's quantization error.
`plan` projects a save of 90 s instead of 115, which is 0.52 of today's step. It projects the same goodput at 800 GFLOP/s, and 5% more where the uplink is the limit.

| 4,000 steps | C, seed 0 | C, seed 1, from other weights | Java, not tuned on |
|---|---|---|---|
| The formats of `20b` | 2.006 | 2.003 | 1.745 |
| **The candidate** | **1.998** | **1.990** | **1.735** |
| The reference at 2,000 and 2,800 steps | 2.021, 1.989 | 2.018, 1.988 | 1.763, 1.731 |
| Multiplier: before; after | 1.72; **1.58** | 1.69; **1.47** | 1.66; **1.49** |
| The candidate with today's link bits | 2.003 | | |

So the candidate needs 8 to 13% fewer tokens. The last row ties with today's formats on half of the contributions' bytes. `plan` projects 25% more goodput for it where the uplink is the limit, and none at 800 GFLOP/s.

| Screens, each against its own baseline | Nats |
|---|---|
| Feedback at 2 bits; that with 8-bit local updates; those updates alone | -0.004; -0.008; -0.001 |
| 1 bit and a save of 0.45 steps: without feedback; with it; with the error dropped every 4 steps | +0.018; -0.006; +0.003 |
| Half a bit with feedback, and a save of 0.35 steps | -0.002 |
| The candidate; without the local updates' feedback; without any feedback | -0.010; -0.007; +0.018 |
| The second of those, with the error stored in 2 bits; with half a bit moved to the published tiles | -0.004; -0.005 |

## What failed

| Change | Nats |
|---|---|
| Each replica keeps its own momentum, so that a flag discards only the cheater's: for all tiles and without the warm-up; for blocks only (4,000 steps, against the candidate) | -0.002; -0.003 |
| 1.5 more activation bits in the last 15% of the run, at the same mean | 0.000 |
| A lookahead along the raw gradient, which the next step retracts | +0.002 |
| More momentum outside the dominant directions; a `gradient_weight` of 0.28 with feedback | +0.003; +0.004 |
| 2.2 times the local rate | +0.008 |

The first row was my attack on the flags, and [the earlier study](half-the-time.md#what-a-discard-costs) led me to expect most of their 0.013. A flag still discards the second moments and the published residual.
With 4 replicas, a flag or a crash also takes a quarter of the momentum, against 1/167 in `20b`. I did not separate these.

## What stands in the way

- **Promise 2.** The stored error holds parts of gradients that were admitted steps ago, and a weak component may wait several steps. The aggregator's momentum does the same, but a worker would now send such values, and the promise says "refused, not queued".
  Dropping the error every 4 steps, which still exceeds `max_staleness = 2`, gave back more than the gain over today's formats.
- **The audit.** A check replays a contribution from the updates that it lists. With feedback, each `ContributionStatement` must also commit to the tile's previous and next error, and each `UpdateHeader` to the accumulator's start.
  Both become evidence, and a repeated round must restore the error. The arithmetic uses only today's codecs, so it can stay exact.
- **Memory and disk.** The contributions' error takes 0.42 GB on a `20b` replica (computed), and it changes in each step. The updates' error is evidence besides; I did not emulate its quantization.
- **The evidence.** No run had 24 stages, a greater width, 167 replicas, random initial weights or the production emulator. [A gain in 8 stages](token-ladder.md) has failed to carry over before.

More link bits alone need none of these changes. They can gain at most 0.008 nats, and `plan` projects 17% less goodput for one more bit where the uplink is the limit, so the defaults stay.

## Reproducing

```sh
python -m benchmarks.convergence.fast.runner corpora '{"trainer": "muon", "stage_count": 4, "total_steps": 900, "step_tokens": 5120,
  "decay_fraction": 0.001, "learning_rate": 0.008, "weight_decay": 0.25, "output_weights": "c0"}'
python -m benchmarks.convergence.fast.runner corpora '{"input_weights": "c0", "stage_count": 4, "total_steps": 4000, "step_tokens": 5120, "replica_count": 4,
  "contribution_bits": 1, "feedback_steps": 4000, "update_feedback": true, "save_steps": 0.52, "activation_bits": 5, "gradient_bits": 4}'
```

The second takes 13 core-minutes. My C corpus had every fifth document of `corpora.py`'s. The screens used an earlier copy of these options, under the `x_` keys of their results, and half of the held-out sequences.
Most also estimated the codec's step, which gave 2.06, 1.05 and 0.50 bits. The emulator now searches for it with the entropy coder's code lengths, as the long runs and the candidate's screens did.
