# Exact replay

**Problem.** Audits compared a replay with the signed tensors within tolerances that had to admit every honest CPU.
`partial_weight_gradient` skipped 24% of the weight-gradient products and passed the tolerance of 0.25, and
`under_tolerance` biased every activation for free. A tolerance tight enough to stop them would flag honest bf16 workers.

## Options for one arithmetic on every CPU

| Option | On a CPU with bf16 | On AVX2 | Verdict |
|---|---|---|---|
| fp32 everywhere | Half the rate of 0.2.0 | Unchanged | Kept as `arithmetic = "fp32"` |
| int8 everywhere | Faster, unless the model is narrow | Faster | [Added](integer-products.md), but attention and pretrained models still need floating point |
| Each worker declares its kernels, and only its like audit it | Unchanged | Unchanged | The referee needs every kind of CPU. Not built |
| **bf16, emulated where the instruction is missing** | Unchanged | The fp32 rate, with half the weight memory | **Chosen** |

I had taken for granted, as the earlier study did, that other CPUs cannot match `vdpbf16ps`. A 20-million-case test on
Zen 5 showed otherwise:

| Model of the instruction | Differing results |
|---|---|
| Two fused multiply-adds, the upper pair first (Intel's pseudocode) | **0** |
| The lower pair first | 1,851,409 |
| Both products summed exactly, then one rounding | 1,897,794 |

The instruction also flushes subnormals. Setting flush-to-zero elsewhere is not portable, because Arm flushes before
rounding and x86 after. Instead every build rounds operands below 2^-50 to zero, after which no sum can be subnormal.
Only Zen 5 was tested, so each process compares one product of each build with the portable build, and drops a build
that differs.

## What else had to be fixed

| Source of differences | Fix |
|---|---|
| Sums across lanes in RMSNorm and the softmax of the loss | 16 partial sums in a fixed tree |
| Cache blocks of a product, which depended on the vector width | Every output is one chain of multiply-adds that starts from the target |
| The query block of the attention gradient | 32 queries on every build, from the last block to the first |
| Contraction by the compiler | `-ffp-contract=off`, and explicit fused operations |
| `logf`, `np.cos`, `np.power` | Series in exactly rounded operations, and `decimal` for the frequencies |
| `einsum` in the scale of an update and of a gradient | Row sums in a fixed order, then `math.fsum` |
| The audit sorted hops by their weights | Backward passes are replayed in the header's order |

The second and third rows also make a pass independent of its sequence chunks and of the threads, so an audit replays
without knowing either. A chain that starts from the target must wait for a load; the tile prefetches the next one.

**The fault that only a swarm showed.** All builds agreed on the first attempt, and so did the verifier's tests. The first
real swarm then flagged 3 of 10 honest workers, with an error of 0 beyond the quantization cell. My first guess was
uninitialized padding in the entropy coder; it has none. The cause was `SavedWeights`, which rebuilt an earlier step by
*reverting* updates, to within a rounding error. A few weights then rounded to another bfloat16 value. Earlier steps are
now rebuilt forward, from a lagging copy or from the previous snapshot. A small stage pays 4 bytes a parameter for that.

## Who may be inexact

A header and each weights manifest declare their arithmetic. The verifier needs no list of accounts, so evidence stays
self-contained, and that of 0.2.0 decodes as `"inexact"`. The supervisor refuses an update in another arithmetic than the
run's, unless the operator has listed its account. A forward pass that is declared inexact and enters no update is
still checked only within the tolerances; it earns nothing.

The first test of a torch worker behind `frame_neighbour` flagged it: an update error of 1.21 against a limit of 1.14,
which included three times the referee's own bf16 error of 0.30. No multiple is safe, because the error saturates near
1.4. The referee now flags no inexact work of a kind in which its own bf16 error exceeds 0.4 of the tolerance.

## Result

In a 30 s swarm of 12 `tiny` workers, half of them restricted to AVX2, at `audit_rate = 0.25`, both strategies were flagged
within 2.1 s and no honest worker was. An auditor no longer downloads outputs, unless a hash differs.

The portable build is about 40 times slower than AVX2 on x86-64, where `fmaf` is a library call.

## Aggregates

They kept the tolerance of 0.25 at first, so an aggregator could replace a quarter of a tile and of its momentum. The
Newton-Schulz products were already exact. What remained were three `einsum` reductions, `pow` in Adam's bias correction,
and `math.hypot` and `sum`, whose rounding depends on the Python version. Row sums now use the native fixed-order kernel,
and column sums a native product with a row of ones. A tile audit compares two hashes, and downloads neither output unless
one differs. The stored state has the same format.

The float64 `einsum` had also been slow. Measured, one core, milliseconds for a `20b` tile of 128 x 5,888, two alternating runs:

| Contributions | Before | After |
|---|---|---|
| 8 | 42; 42 | 32; 35 |
| 167 | 203; 199 | 102; 103 |

## Tolerances for inexact work

Every CPU computes the same bits, so an audit compares hashes. A difference below a fifth of the tolerances below is a
**small mismatch**, which a memory fault could cause. The tolerances themselves apply only to the work of
`inexact_accounts`, such as GPUs. An error is relative, and excludes the quantization cell that the sender named. The referee
adds three times the error of its own bf16 replay, and flags nothing if that error is above 0.4 of the tolerance, so a
neighbour cannot frame a node with an ill-conditioned input.

With the inexact kernels of 0.2.0, `calibrate.py` audited every update of 24 workers with five kinds of kernels (bf16 and fp32; AVX-512, AVX2 and torch), with
pauses, crashes, throttled links, a leader restart and cheating neighbours. In three runs (`tiny` for 300 s and 420 s,
`small` for 120 s), 137,897 honest hops were audited and no honest node was flagged.

| Error | Largest honest value | Tolerance |
|---|---|---|
| Activation; its worst row | 0.0024; 0.015 | 0.008; 0.03 |
| Gradient; its worst row | 0.017; 0.085 | 0.03; 0.15 |
| Loss | 0.0007 | 0.004 |
| Update tile | 0.12 | 0.25 |
| Aggregate | 0 | 0.25 |
| Witness | 0.17 | 0.6 |

The cell hides part of an error. At the default bits, independent noise passes up to 2-4% of an activation and 7-11% of a
gradient; raise `activation_bits` and `gradient_bits` to tighten this for inexact work. A screen ignores a change that is
smaller than the quantization noise, and leaves it to audits.

In these runs 13 of 7,569 completed screens raised a false alarm.
