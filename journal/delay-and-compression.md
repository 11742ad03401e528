# The cost of delay and compression

**Problem.** At 24 stages and 32 replicas the swarm ended 0.14 nats behind synchronous Muon
([short-step-tuning.md](short-step-tuning.md#against-synchronous-training)). The target is 0.02.

**Method.** Emulated with `benchmarks/convergence`, one seed unless stated. Ideas were screened on a proxy that takes 80
core-seconds: `tiny` in 8 stages of 8, English text, 100 steps of 10,240 tokens, a round trip of 0.83 steps, a save of 0.45,
2 + 1 bits and exact activations. Differences under 0.01 are noise. The runs are the `gap/*` lines of `tuning_results.jsonl`.

## Each attempt alone

Against 3.773, with twice the former embedding rate:

| Part | Change | Loss |
|---|---|---|
| Rates | **Embedding rate 2.5 times higher again** | **-0.031** |
| | Head rate 1.7 times; only its local rate 2.5 times | -0.036; -0.011 |
| | Vocabulary rates following the square root of the schedule; no decay of the embedding | -0.008; +0.004 |
| Local steps | **Every update at full weight in the offset, whatever its hop count** | **-0.017** |
| | Updates past their cutoff at weight 0.4 in the offset | +0.027 |
| | Offset rows at equal RMS; local steps for the embedding, with rows half equalized | +0.013; +0.003 |
| Delay | Adding 0.15 of the gradient's change since the last step | +0.002 |
| | `lookahead` from 0.8 in the first stage to 0.2 in the last; 1 for vocabulary tiles | +0.012; +0.007 |
| | Adding 0.7 of the orthogonalized momentum, as a weight prediction | +0.086 |
| | A step's last update weighing three times its first | -0.001 |
| | `gradient_weight` falling by 0.25 over the run; 0.2 lower for vocabulary tiles | +0.013; -0.001 |
| Direction | Rows at unit RMS after the orthogonalization; 7 iterations | -0.003; +0.001 |
| | Adding 0.4 of the direction before the orthogonalization | +0.077 |
| | Shrinking elements whose sign differs from the gradient's (cautious updates) | +0.048 |
| | One second moment for each vocabulary row; embedding rows normalized without one | -0.005; +0.002 |
| Compression | Contributions / offsets at 8 bits | -0.036 / -0.006 |
| | Published tiles at 2 bits; that with 1-bit contributions | -0.025; +0.048 |
| | Half of a contribution's quantization error added to the next one | -0.009 |

Against 3.708, with the two bold changes and the higher head rate:

| Change | Loss |
|---|---|
| Embedding rate 2.5 times; head rate 1.7 times; all outer rates 1.3 times | +0.038; +0.068; +0.029 |
| Local rate 1.4 times; updates past their cutoff at weight 1.5 | -0.004; -0.007 |
| Adding 0.7 of the whitened offset | -0.008 |
| `lookahead` 0.2; from 0.25 in the first stage to 0.75 in the last | -0.003; +0.012 |
| `gradient_weight` 0.6; `weight_decay` 0.4 times | +0.021; -0.006 |
| Subtracting 0.2 of the unorthogonalized direction; 0.3 of the orthogonalized momentum | +0.068; +0.088 |
| Published error removed exactly from the gradient's 6 leading input directions | +0.019 |
| The same by three passes of noise shaping, in the same format; that without `lookahead` | +0.024; -0.003 |
| Plainly whitened contributions at 2 + 1 bits; 1 + 2; 1 + 0.5 | -0.005; +0.008; +0.045 |

**Wrong guesses.** Since adding the unorthogonalized direction hurt so much, I expected subtracting it to damp the
oscillation of the sharp directions. It hurt as much. I also expected the published noise to matter only in those directions;
removing it there gained nothing. No delay correction beat the local steps and `lookahead` that were already there.

Error feedback for contributions gains at most the noise level, and a residual would outlive the staleness bound of promise 2.
The head's higher rate is one step from a cliff, gained nothing over 400 steps, and lost 0.013 with 49,152 tokens. Both were
left out. A growing step and weight averaging were not tried.

## What was kept

`min_offset_hop_count = 4` gives every update the full weight in an offset. Contributions keep their weights. With few hops an update is mostly noise, so
at unit RMS its useful part is already smaller, and the weight reduced it a second time. The embedding's rate doubles
for bytes and triples for larger vocabularies. The embedding's factor in each row is relative to the former default.

| Shape | Embedding factor | Before | After |
|---|---|---|---|
| The proxy with the production codec, another seed | 4 | 3.834 | 3.763 |
| The same on bytes (offset weights alone: 1.531) | 3 | 1.541 | 1.517 |
| 20 replicas, 4 hops a step; offset weights alone | | 3.773 | 3.757 |
| 4 stages, 400 steps (embedding alone: 3.372), with the higher head rate | 5 | 3.428 | 3.331 |
| The shape of `emulated_20b.toml`, bytes, whitened 1 + 0.5 bits | 2.5 | 1.473 | 1.477 |
| The shape of `reference.toml`, bytes, 190 steps; before is 0.2.0's rates and bits | 2.5 | 1.129 | 1.093 |
| **24 stages of 2, 1,000 steps, microbatches of 4** | 4 | **2.777** | **2.794** |

The last row is a loss. I suspected the embedding, whose decay does not follow its rate, so its ratio now falls with the run's length, to 1.5
times the former one at 1,000 steps. That is a precaution: in 6 stages and 1,000 steps, the factor of 4 alone gained 0.024, and the offset
weights alone 0.009. The final ratio was not run in 24 stages at that length.

## Against synchronous Muon

| Shape | Former defaults | New defaults | With 8-bit tiles | Synchronous Muon |
|---|---|---|---|---|
| 24 stages of 32, 5 + 4 bits | 3.459, with 6.5 + 5 bits | 3.419 | | 3.315, best of 17 |
| The proxy | | 3.734 | 3.699 | 3.694, best of 2 |

**The target is missed: the gap is 0.10.** Muon's run had another seed and a lower embedding ratio (28 against 42), so it may be larger. On the proxy
nearly all of the gap is compression, but its Muon is barely tuned. I did not decompose the gap again in 24 stages.

## A long run against 0.2.0

The emulated 20B run reaches 0.2.0's loss in a third of the time, over 100 steps. **That does not hold over 1,000 steps.**
`tiny` in 24 stages of 2, text, no faults. 0.2.0 has 1.08 times the goodput, as measured, and 5.5 times the tokens a step.

| Settings | Time | Steps | Tokens | Round trip, in steps | Loss |
|---|---|---|---|---|---|
| 0.2.0, with 0.7 times its outer rate and 0.42 times its local one for this length | T | 590 | 26.5M | 1.24 | **2.568** |
| Former defaults, 5 + 4 bits, two seeds | T / 3 | 1,000 | 8.2M | 0.75 | 2.780, 2.786 |
| The same with 0.2.0's bits | T / 3 | 1,000 | 8.2M | 0.75 | 2.766, 2.770 |

The deficit of 0.2 nats is ten times the effect of any setting tried at this length. My reading is that a long run can use large steps, so
tokens decide, and both sides have the same goodput. T / 4 was not run, nor the time at which the losses meet. Faults, which cost 0.2.0 more, and the
faster kernels are not included. Whether 35M tokens a step are too many for a 20B model is a question that `tiny` cannot answer.

## In a real swarm

Measured: `tiny` in 4 stages of 3, text, microbatches of 1, `max_window_size = 4`, default links, 110 s. The two runs of each seed
shared five overloaded cores at the same time, so their goodput agrees within 3%. None had a crash, a violation or an honest flag.

| Saved steps, about | 55 | 70 | 73 |
|---|---|---|---|
| Former defaults | 4.509 | 4.412 | 4.400 |
| New defaults | 4.410 | 4.322 | 4.320 |

These runs are very short, which favours a higher rate.

## Left open

- Over 400 steps, 1.5 times the local rate gained 0.016 at one seed and about 0.07 at another, with 8 replicas of 10 hops. An
  earlier run with 2 replicas and larger updates preferred a lower one. The rate probably should follow the tokens of an update.
- With 20 hops a step, 2 and 3 local steps changed the proxy's loss by +0.005 and -0.012. Two cost 0.037 in 24 stages with the
  former offset weights, so the default stays 4.
