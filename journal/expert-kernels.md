# The products of experts

**Problem.** An expert of `20b-moe` sees 73 rows of a chunk, and 293 of a microbatch. The goal is 75% of the dense stage's operations a second.

## Roofline

For one hop of a middle stage, computed:

| | `20b` | `20b-moe` |
|---|---|---|
| Products, TOP | 10.2 | 2.0 |
| Attention, TFLOP | 0.35 | 0.18 |
| Weights read, once for each of 4 chunks and 2 directions, GB | 6.7 | 6.7 |
| Gradient sums read and written, GB | 3.3 | 3.4 |
| Operations a byte | 1,020 | 200 |
| Seconds at a peak of 3.1 TOP/s; at 40 GB/s | 3.3; 0.25 | 0.65; 0.25 |

Compute remains the limit, but only if memory traffic overlaps with it. The weight gradient has a second limit: its depth is an expert's 293 rows, which are padded to 320 and scaled in two or three blocks,
where a dense product scales once for every 512.

## Structure

`model/expert_matrix.py` defines the bits, as a loop over ordinary linear layers. Every arithmetic and device can run it. That is hundreds of short calls for each pass,
so `native/expert_products.h` does the int8 work of all experts in one, and a test compares the two.

- The gather is part of the quantization, and the scatter part of the product.
- For a product into tokens, threads divide the columns and each visits the experts in order. That keeps the order of the sums without a buffer of all experts' outputs, which would be 38 MB a chunk.
- The operands of a weight gradient wait in bfloat16, since an expert's rows are known only after the last chunk.

## Steps

Measured on one core of a loaded Xeon (Emerald Rapids). Its timings varied by 30%, so the old and the new module alternated within one process, and the table has the ranges of their median ratios.

| Change | Expert products, AVX-512 | Their weight gradient | Dense products | Dense weight gradient |
|---|---|---|---|---|
| One prefetch in each step of a tile, instead of 39 before it. Prefetch the next expert. Load and store the target in the tile | 1.10-1.27 | 0.94-1.15 | 0.97-1.01 | 0.87-0.91 |
| The same with one prefetch for two steps, and the target's rows outside the unrolled tile | 1.20-1.33 | 1.06-1.26 | 1.01-1.07 | 1.00-1.15 |

Before them, the stage's products had 71% of the dense rate. With AVX2 the changes gave the experts about 1.08, and the dense products 0.92 to 1.08, which is within the noise. I did not measure the parts of the first row separately.
A weight gradient still spends 30% of its product in scaling and rounding.

**Attention was the surprise.** It took 28% of a hop with `vdpbf16ps`, and 20% with FMA, which gives the same bits. On this Intel core the instruction is slower than the two FMAs that it replaces,
so Intel CPUs now prefer the build without it. That alone gave `20b-moe` 1.16 times the hops a second, `20b` 1.11, `small` 1.21 and `tiny` 1.32 (one run each).

## Results

`benchmarks/expert_rate.py` alternates hops of one block on one thread, in CPU time (measured on that Xeon):

| | AVX-512 | AVX2 |
|---|---|---|
| Products of `20b`, GOP/s | 464, 443, 458 | 140, 162, 162 |
| Products of `20b-moe` | 375, 367, 429 | 129, 164, 147 |
| Their ratio | 0.81, 0.83, 0.94 | 0.92, 1.01, 0.91 |
| Ratio of the tokens a second | 3.3, 3.5, 3.9 | 4.1, 4.5, 4.1 |

The mixture's products include the gather and quantization of its weight gradient, which the dense figure omits. It has 4.85 times fewer operations, so `plan` charges each at 1.35 times the time.
[The benchmarks](../docs/benchmarks.md#experts) have whole stages. I discarded two runs of those, in which other processes took half of the cores, and then ran both presets at the same time.

## What does not shrink

- An audit loaded its weights again for every four hops. Replaying an update of about 21 hops took 179 s, of which the passes need 73. A replay now holds traces of up to a byte a parameter, which is eight hops. I did not time that.
- Local updates took 22 s of a 169 s step on four cores, as in `20b`.
- Attention takes 21% of the mixture's time, against 13% of the dense stage's.
