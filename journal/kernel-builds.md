# One module for each instruction set

**Problem.** The quantizers chose their instructions with GCC's `target_clones`, which needs glibc. Windows and Intel Macs
therefore ran them on SSE2, where summing published updates took 9 to 27 times as long, and `doctor` timed only the layers.
arm64 had no int8 kernel. The portable build called the C library's `fmaf`, which MinGW rounds more than once, and the
self-test compared only one bf16 product between two builds of the same wheel, so it could not see that.

## Dispatch

| Option | Result |
|---|---|
| A second quantizer module for AVX2 | Two sets of modules and two selections. Each module has its own thread pool, so the codec could not use the layers' threads |
| Function pointers in one module | Every kernel needs a table entry and an attribute for each instruction set |
| **All kernels in one file, compiled for each instruction set** | Chosen. A build takes 87 core-seconds |

The codec could then use the layers' vector types, fused multiply-add and thread pool; see [row-prediction.md](row-prediction.md#one-format-on-all-threads).
arm64 has a second build with `sdot`, on a tile of 4 rows and 24 columns. It has run only under QEMU, so its speed is unknown.

## The portable multiply-add

A product of two floats is exact in a double. The sum is computed with its rounding error, and rounded to odd, after which the conversion
to float gives the fused result. With a branch for each lane, the exactness test took 17 s; without branches, on pairs of lanes, it takes 2 s.
Only x86 CPUs without AVX2 use this.

## The self-test

A build must now reproduce one digest that is written in the source. It covers a hop in int8 and in bf16, the tensor codec, every tile
format, the Cholesky factors, and one sum that lies just above a tie, which any double rounding gets wrong. It takes 30 ms.
A build that fails is skipped, and a machine without a correct build refuses to start.

`benchmarks/wine/install.sh` and `benchmarks/arm64_bits.sh` cross-compile with GCC 12. All five Windows builds under Wine 8, and both arm64 builds
under QEMU, give the defined bits. Apple's compiler has not built them.

## Fresh pages on Windows

With AVX-512 selected, the codec still took 61 to 70 ns a value under Wine against 28 to 44 on Linux. Windows maps every large `malloc` anew, and each kernel
call allocated its own temporaries, up to 30 MB. Each thread now keeps its workspace.

The numpy temporaries of tiles and tensors had the same fault, and now come from a pool.

The table is for a middle stage of `20b` on one thread of a loaded Zen 5, with the range of two or three runs.

| | 0.3.0 under Wine | With dispatch and workspaces | And the pool | Linux |
|---|---|---|---|---|
| Closing an update, s | 10.9-15.6 | 1.5-1.6 | 1.3 | 0.7-0.9 |
| Summing an offset, s | 16.6-16.7 | 4.1-6.0 | 0.8-1.1 | 0.6-0.7 |
| Loading local weights, s | 16.8-16.9 | 7.1-8.1 | 2.1-3.0 | 1.7-2.6 |
| The tensor codec, ns a value | 116-205 | 34 | 32-43 | 26-27 |

Passes on two threads gave 407 tokens/s under Wine and 436 on Linux (one block, one run). Wine's allocator is not that of Windows, on which nothing was timed.

## Winograd's inner product: not adopted

`(a0 + b1) * (a1 + b0)` replaces one of two multiplications by two byte additions, if the operands have 7 bits. The prototype alternated one such pair
with one plain product in the AVX-512 kernel.

| | Gain or cost |
|---|---|
| A hop on Zen 4, 8 threads | 1.23 times; with kept traces on another machine, 1.15, 1.16 and 1.20 in three alternated pairs |
| A hop on Zen 5, 4 threads, on 12 virtual machines with three alternated pairs each | 1.16 times in the geometric mean; pairs range from 0.83 to 1.70, and machines from 0.91 to 1.46 |
| Intel CPUs | None was available |
| AVX2, and arm64 without more adders than multipliers | Nothing, by counting instructions |
| The loss of SmolLM2-135M on 16,384 tokens, against bf16 | +0.023 nats, where 8 bits give +0.008 |

Every machine would pay the loss, and only those with AVX-512 are known to gain. They are the fastest ones, which their uplinks limit first. A model trained
in 7 bits may adapt, but no run here is long and wide enough to have SmolLM2's outliers. Measure such a run, and an Intel desktop, before reconsidering.

## Attention: unchanged

Attention takes 7 to 9% of a hop on Zen 5. Its products run at 210 GFLOP/s a core where int8 ones reach 490 GOP/s, and bf16 has half of int8's peak, so
they are about as near their limit. Packing and the softmax take the other third. Kept traces remove two of its nine products. Doubling its speed needs integer operands, which is another
change of the arithmetic for at most 4% on AVX-512, and about 10% on AVX-VNNI, where attention runs in float32 (computed).

A second attempt kept the bits, and optimized everything but the products, which take 66% of attention with bf16 and 76% with AVX2. The cells are one block's forward and backward pass in
core-seconds on Zen 5, as medians of 60 interleaved calls. `benchmarks/alternatives/attention_packing.patch` has the code.

| Variant | AVX-512 with bf16 | AVX-512 | AVX2 |
|---|---|---|---|
| **Unchanged** | 0.82 | 1.28 | 1.96 |
| Probabilities rounded in place instead of packed, cheaper transposes and conversions | 0.87 | 1.25 | 1.91 |
| The same, with each head's keys and values prefetched | 0.90 | 1.36 | 1.94 |

Zen 4 showed no gain either. The time saved on packing reappeared in the products, so it is probably cache misses: a head's operands and sums take 3.5 MB or more.
int8 for the three products that sum over a head's width would gain 2 to 3% of a hop without bf16, and under 1% with it (computed). I did not change the arithmetic for that.
