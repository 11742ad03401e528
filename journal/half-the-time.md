# Half the time to a loss

**Problem.** The goal is half of the 233 days that 0.5.0 needs with 4,008 workers of 800 GFLOP/s. `20b-moe` was projected at 144. **Half is not established:** the projection is now 139 days with the published
token ratio of the mixture, and 105 with that of [our largest small model](expert-sizes.md#narrower-mixtures). It needs 1.42 or less. The optimizer and the presets are unchanged.

Emulated figures are from [the C++ copy](run-length-multiplier.md#the-emulator), whose `results.jsonl` has each run. The corpora were built again from newer packages, so losses cannot be compared with earlier entries:
the default run on C source now ends at 2.120, and not 2.031. The machine had three or more runnable processes for each core, so most cells have one seed. Pairs of seeds differed by 0.003 to 0.044.

## The two terms

A run with steps of `B` tokens needs `D * (1 + B / critical batch)` tokens. Its time is therefore a term for the tokens, which goodput shortens, and a term for the steps, which only shorter steps do.

| Projected, to the loss of 0.5.0 | Tokens/s | Step, s | `B` over the critical batch | Days for tokens | Days for steps | Total |
|---|---|---|---|---|---|---|
| 0.5.0 | 19,600 | 271 | 1.00 | 117 | 116 | 233 |
| `20b`, with the earlier window | 20,300 | 241 | 0.94 | 113 | 105 | 218 |
| **`20b`** | 20,100 | 167 | 0.68 | 114 | 78 | **192** |
| **`20b-moe`**, token ratio 1.8 | 73,300 | 160 | 1.48 | 56 | 83 | **139** |
| The same with `step_interval_s` 130, not adopted | 74,100 | 145 | 1.37 | 56 | 76 | 132 |
| The same with 90 and 1-bit contributions, **without their cost in loss**, not adopted | 74,200 | 100 | 1.02 | 56 | 57 | 113 |

The earlier 225 and 144 days were for 395B tokens in steps of 4.9M, which is a slightly lower loss than that of 0.5.0. So the change from 144 to 139 is a correction, and no gain.

**The mixture's limit is the length of a step, and that is set by its save:** 118 s, for 270 MB on what the hops leave of 40 Mbps. Kernels of unlimited speed would still leave more than 83 days.

## The window (kept)

The window let queues grow until it held the whole critical batch, where a loss needs twice the tokens. Near saturation, a longer queue buys almost no goodput.
With `plan`'s queueing model, the best queue lasts `sqrt(0.24 * jobs * critical batch / capacity)`, where `jobs` is the sum over the stages of one job's duration.

| Days to a fixed loss, `20b` (projected) | The critical batch | **Over `sequence_chunk_count`** | The square root |
|---|---|---|---|
| 4,008 workers of 300 GFLOP/s | 604 | 480 | 496 |
| 1,008 of 800 | 765 | 598 | 578 |
| 4,008 of 800 | 225 | 199 | 199 |
| 10,008 of 800; 4,008 of 2,400 | 114; 105 | 114; 105 | 114; 105 |

The division is as good as the root, and leaves the presets without chunks as they were measured. It changes nothing for `20b-moe` at 800 GFLOP/s, whose window is already at its minimum.

`benchmarks/alternatives/fleet_routing.py --worker-window` checked this with the production router on bare queues, in 24 stages of 24 (simulated, one seed):

| Microbatches a worker | Utilization; `plan`'s | Round trip, s; `plan`'s |
|---|---|---|
| 0.65, as before | 0.89; 0.92 | 236; 249 |
| 0.37, as now | 0.78; 0.86 | 153; 152 |

So `plan` underestimates the loss of goodput, and 192 days may be 200. I stopped two simulations of whole workers, because each step took minutes. No real swarm has run with this window.

## Shorter steps (not adopted)

Emulated: 8 stages of 8, width 64, 2 of 14 experts, Java source. All rows have 49.7M tokens, so they stand for equal times. Delays and faults are those that `plan` gives for each row.

| Stands for | Steps | Tokens a step | Loss |
|---|---|---|---|
| The preset: 160 s, 2-bit contributions | 606 | 81,920 | 1.568 |
| 97 s with 2 bits, which 40 Mbps cannot carry | 1,000 | 49,664 | 1.540 |
| 97 s with 1 bit | 1,000 | 49,664 | 1.557 |

Shorter steps gain 0.029 nats, so the term for the steps is real. I expected quantization to matter little beyond the critical batch, but one bit gives back 0.017 here, and 0.039 ± 0.012 in the dense screen below.
The remaining 0.012 is one seed's noise. An interval of 130 s with 2 bits would also make the median uplink of a mixed fleet send fewer bits, since `LONG_UPLOAD_FRACTION` follows the interval.

## What a discard costs

Emulated: C source, 1,000 steps of 10,240 tokens, and a flag in 10% of a stage's steps, as with 10,000 workers. Promise 4 forbids keeping any of these. The warm-up stays in every row, which [the earlier table](run-length-multiplier.md#flags) confounded with the second moments.

| Kept after a flag | Loss of each seed | Gain |
|---|---|---|
| Nothing, as in production | 2.146, 2.149 | |
| All second moments | 2.136, 2.143 | 0.008 |
| The momentum and the residual | 2.110, 2.107 | **0.039** |
| The momentum alone | 2.118 | 0.029 |
| The residual alone | 2.139 | 0.008 |
| Nothing, with the flags of 4,000 workers | 2.120 | 0.027 |

**At this step size the first moments are the cost,** and I had expected the second. Protecting second moments, by a bound or by an older copy, can gain only 0.008. The earlier opposite result came from steps a quarter as large.

| Rule that would keep the promise | Why it was not built |
|---|---|
| Momentum by cohort | The best candidate: four cohorts could keep three quarters of the 0.029, and gained 0.010 earlier. It needs a verified sum for each cohort |
| Two staggered states | A flagged node has contributed to every recent step, so both contain it. An older momentum is [worse than none](optimizer-state.md#what-a-flag-discards) |
| Newcomers enter the weights, but not the state | Error feedback would then retract their work, so it equals dropping it. A node that cheats later still causes a discard |
| Each contributor keeps its own momentum | It is exact and sends no byte, but needs a checked state on every worker and a new wording of promises 2 and 3 |

By proportion, flags cost 4,008 workers about 0.012 nats, or 6% of the tokens. No such rule could close the gap from 139 to 116 days.

## The optimizer at the critical batch

Earlier sweeps had a third of the critical batch. I screened 17 changes with 400 steps of 30,720 tokens, in a Plackett-Burman design. Only 15 of its 24 runs fitted, so these are ridge estimates,
each ± 0.011 to 0.015, and too short for a claim. **No run beat the default's 2.171.**

| Change | Nats |
|---|---|
| `head_rate_ratio` 1.5 instead of 2.5 | -0.031 |
| `gradient_weight` falls with the rate, to 0.4 of itself | -0.027 |
| Weight decay follows the rate; second moments decay by 0.8; a lookahead of 1.1; a preconditioner on the head | -0.007 to -0.005 |
| 0.3 times the values that oppose the newest gradient; 3 times the gains' rate; no warm-up after a discard; 1.4 times the rate | +0.006 to +0.010 |
| Momentum only outside the dominant directions, against the delay; `momentum` 0.92; 0.6 times the embedding's rate; a stronger final preconditioner | +0.012 to +0.016 |
| 1.7 times the local rate; `gradient_weight` 0.27 | +0.020; +0.024 |
| 1-bit contributions | +0.039 |

**The two best did not hold** in 1,000 steps of 10,240 tokens: they ended at 2.120 and 2.121, against 2.120 (one seed each).

Averaging the saved weights was not repeated: it [gained nothing](token-ladder.md#what-failed) after a full decay.

## Patches (emulated only)

Patches of 4 tokens in the first 15% of 1,000 steps ended at 2.098 against 2.120, at equal operations and with the swarm's delays and codecs (one seed).
That is about 11% of the time, like the 12 to 15% of earlier synchronous runs. Nothing of it is in the product.

## Why small swarms lose with experts

`benchmarks/expert_swarms.py --size 2.2M` ran for 50 s on 8 idle EPYC cores, on bytes, alternating three times. Cells are measured medians.

| | Dense, core-s | Experts, core-s | Dense, µs a token | Experts, µs a token |
|---|---|---|---|---|
| Products | 80 | 58 | 70 | 40 |
| Attention and other kernels | 80 | 87 | 71 | 61 |
| Network and codecs | 50 | 58 | 44 | 40 |
| Local updates, averaging and saving | 73 | 75 | 64 | 52 |
| Audits and screens | 17 | 18 | 15 | 12 |
| Idle | 55 | 53 | 49 | 37 |
| Millions of tokens | 1.13 | 1.44 | | |

Experts shrink only the first row, which is 22% of the dense swarm's cores. **Removing the swarm's overhead would not help:** the passes alone are 1.4 times as fast, and [those runs](experts.md#real-swarms) needed 1.4 times the tokens.
At width 256, the passes spend as long outside their products as in them.

## Loads of weights (kept)

With AVX2 a stage of `20b-moe` had trained only 2.27 times the tokens of `20b`. Measured on an idle EPYC with `benchmarks/real_stage.py --kernels avx2`, alternating three times:

| | 4 threads | 8 threads |
|---|---|---|
| Ratio of the passes' speeds | 2.9, 3.0, 2.8 | 2.8, 3.1, 2.6 |
| Products of `20b`; of `20b-moe`, GOP/s a thread | 206 to 213; 133 to 152 | 181 to 196; 119 to 135 |
| One load of `20b`; of `20b-moe`, s | 2.7; 6.5 | 5.1; 10.5 |

**A load became slower with more threads,** and a step has three. Since checkpoint files are verified on every read, a load of the mixture read and hashed 50,000 chunks one by one, and each call released the interpreter lock.
Eight chunks are now read together, and compared with a digest that their first verification recorded.

| Load of one block through 23 updates, s (medians of three alternated runs) | 4 threads | 8 threads |
|---|---|---|
| `20b`: before; after | 1.53, 1.61, 1.67; 1.19, 1.30, 1.20 | 2.80, 2.77, 2.99; 0.99, 1.08, 1.05 |
| `20b-moe`: before; after | 2.92, 2.81, 3.20; 1.18, 1.41, 1.46 | 5.02, 4.88, 5.49; 1.76, 1.70, 1.75 |

That returns about 20 s of the mixture's 160 s step on 8 threads (computed). `plan` never had this cost, and still assumes 1.6 s for a stage's two blocks, where the mixture needs 3.5.
The experts' AVX2 products remain at 0.60 to 0.75 of the dense rate. Their memory traffic explains under a tenth of a hop, and I did not isolate the cause. The earlier ratio of 0.9 came from loaded machines,
where I measured 154 GOP/s for the dense products and 138 for the experts'.

## Next

1. Shorten the mixture's save without coarser bits, for example by sending a step's first update before the cutoff. Each 10 s of a step is 5 days.
2. Measure the token ratio at 20 tokens a parameter and a dense width of 512, which needs a GPU. It decides between 105 and 139 days.
3. Patches, which gained more than any change of the optimizer.
