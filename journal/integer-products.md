# int8 products

**Problem.** On CPU desktops the `20b` run is compute-bound, and 95% of a hop's operations are three products: forward,
input gradient and weight gradient. Most desktops have AVX2 or AVX-VNNI and no bf16, so they ran at the fp32 rate.

All figures are measured on AMD Zen 5 with restricted instruction sets. The virtual cores share physical ones with other
jobs, so even the peak of one instruction varies by a third between runs. No Intel or older AMD CPU was measured.

## The two known risks

**A local update is a sixteenth of an int8 step.** I expected little harm, because weights lie anywhere in their cells, so
rounding is unbiased and its noise is not aligned with the gradient. A two-block model of width 1,024, trained for 100
steps, took a sign-gradient step of a fraction of its int8 step. The fall in loss on 4,096 tokens:

| Step | fp32 | bf16 | int8 |
|---|---|---|---|
| 1/8 | 0.04944 | 0.04944 | 0.04934 |
| 1/16 | 0.02950 | 0.02952 | 0.02950 |
| 1/64 | 0.00830 | 0.00833 | 0.00831 |
| 1/256 | 0.00213 | 0.00210 | 0.00215 |

**Trained models have outliers.** SmolLM2-135M, quantized after training, head included, loses 0.009 nats on 8,192 tokens
(bf16: 0.0003). The median error of a matrix's gradient on one sequence is 14% (bf16: 2%), and the largest 22%. That is
tolerable but not free, so `initial_weights` defaults to bf16. Whether a 20B model that trains in int8 from the start
develops such outliers is unknown. If it does, `admin update` can switch the run to bf16.

## The format

Operands get random signs and a Hadamard transform along the reduced dimension, and one step for each 512 values.

- **Steps by block, not by row.** The sums leave the registers every 512 values anyway, for the caches, so scaling there is
  nearly free. An outlier then affects one block, quantization is one local pass, and the weight gradient's operands
  can be quantized chunk by chunk. A deferred gradient thus holds 0.39 GB instead of 1.5 GB.
- **Signs.** Without them, a channel that is constant over the tokens would fall into a single coefficient.
- **Two copies of the weights**, rotated along rows and along columns, take the 2 bytes a parameter of bf16. One copy would
  need an inverse transform of every output, and repacking for one of the products. Not built.

**AVX2** has no 32-bit dot product of bytes, and `vpmaddubsw` saturates.

| Exact method | Instructions for 32 products | GOP/s of a large product |
|---|---|---|
| fp32 | 4 | 82 (prototype) |
| 8 x 8 bits, moving signs with `vpsignb` | 4 | 136 (prototype) |
| 8 x 7 bits | 3 | 172 (prototype), and 0.024 nats on SmolLM2 |
| **Bounded norms, with 16-bit sums** | **2.25** | **150 to 255** |

The rotation makes values Gaussian, so the *norm* of 16 of them varies little. The step is chosen so that every such
group has a norm of at most 199 on the left and 164 on the right. By Cauchy-Schwarz their product fits 16 bits, so eight
`vpmaddubsw` results can be added with `vpaddw` before one widening. Weights lose 0.4 bit instead of a whole one, and
the smaller blocks win that back: a Gaussian product has a relative error of 1.3%, against a computed 1.2% for 8 x 8 bits
with one step a row. Every instruction set uses these operands, since all must give the same bits.

## Where the rest of the time went

One block of width 4,096 with 8 key heads, 2,048 tokens in four chunks, AVX-512. Rows are single runs.

| State | 1 thread, s | 4 threads | 8 threads |
|---|---|---|---|
| First version (another machine) | 7.2, of which 1.2 in page faults | | |
| Reusing large buffers (`buffer_pool.py`) | 7.1, no page faults | 2.05 | 1.44 |
| Native threads that poll, instead of a Python pool | 6.0 | 1.82 | 1.19 |

The one-thread differences are mostly the host's load. With Python threads, the short kernels (norms, gates, additions,
quantization) took 0.34 s on one thread, 0.20 s on four and 0.28 s on eight, because each task had to wake a thread and
take the GIL. With native threads they take 0.29, 0.12 and 0.09 s. Splitting products by rows as well as by columns then
raised the weight gradient on eight threads from 3,300 to 4,000 GOP/s, and changed the other products by under 8%.

Attention stays in bf16, and takes 11% of that block on one thread and 14% on eight. Its gradient streams 5 MB of keys,
values and their sums for each 32 queries, which exceeds L2. Batching four query blocks would halve that; not built.

[The last section](#the-rates-of-030) has the resulting rates. Threads miss their goal of 3.6x and 6.5x on `20b`. On the
width-4,096 block, four and eight threads reach 88% and 81% of as many independent processes.

A later session used an otherwise idle machine of 8 virtual cores: one `20b` block, the sizes alternated with a loop of only the
multiply instruction on as many processes. That loop varies by a third from second to second, as the host's other guests take the cores' second threads.

| Median seconds a hop | 1 thread | 4 threads | 8 threads |
|---|---|---|---|
| AVX-512, smallest task an eighth of a thread's share | 13.8 (12.9 to 16.7) | 3.64 | 2.18 |
| **The same with a 32nd** (a 128th: 2.10 on eight) | | **3.69: 3.75x** | **2.09: 6.6x** |
| The instruction alone | | 3.55x | 7.1x |
| AVX2, with an eighth, two runs | 40.3 | 12.1: 3.3x | 6.8: 5.9x |
| Its instructions alone, before and after | | 3.8x, 3.6x | 6.2x, 7.2x |

Against the fastest single-thread run, AVX-512 has 3.5x and 6.2x. On eight threads, products take 82% of the time and Python 2.5%.

**Four chunks with a deferred weight gradient** took 2.26 s against 2.37 s for one chunk with an immediate one (eight threads, medians of three,
alternated): smaller temporaries stay in the cache. An early recomputation is the same work at another time, unless it is evicted.

## Memory

Traces keep the heads in bfloat16, which changes no bit, and in int8 all else but each block's input. A `20b` trace
fell from 1.29 to 0.69 GB, and the keys and values between chunks from 0.29 to 0.14 GB. The scheduler holds three of each.

Peak anonymous memory of `benchmarks/real_stage.py`, with all of those open and an audit and a round running:

| State | Middle stage, GB | First | Last |
|---|---|---|---|
| Heads and gate projections in bfloat16, 1.8 GB of tensors | 10.9 (AVX2: 10.9) | 9.2 | 8.8 |
| Open passes keep a second copy of the weights, and 2.4 GB of tensors and updates stay on the heap | 13.8 | | |
| Smaller traces, audits in chunks, 3% of slack in the pool, and 1.0 GB on the heap | 12.3; 11.2 before the audit | | |

The audit's gradients of three matrices are 0.8 GB of the rest. Comparing one matrix fewer would fit 12 GB, and halve the
chance of finding a forged matrix, so I left it.

## Convergence

24 stages of `small` with 4 replicas, 7M tokens in the emulator, with the optimizer of 0.2.0 and float32 traces:

| Seed | bf16 | int8 |
|---|---|---|
| 0 | 0.9979 | 0.9992 |
| 1 | 1.0082 | 1.0097 |

Rounding the traces came later and was not run again; it adds an error of about 0.2% to operands that int8 rounds by 1%.
With kept activations on a CPU with bf16, int8 is about 1.2 times as fast as 0.2.0 on `small` and 1.7 times on `medium`.
It is slower than bf16 on `tiny`, which therefore keeps bf16. Exact bf16 was 5 to 20% slower than 0.2.0's on these three
presets in most of five noisy pairs; a later profile of `tiny` showed the opposite.

## Rates against the peaks

```sh
python benchmarks/stage_rate.py --model 20b --kernels avx2 avx_vnni avx512_bf16 --chunk-count 4 --repeats 1
cc -O2 benchmarks/instruction_peaks.c -o peaks && ./peaks
```

A `20b` middle stage without QK-norm, recomputation included, on one core. Measured on a shared AMD EPYC (Zen 5) virtual
machine with restricted instruction sets, with 0.2.0 running beside it; the median and range of three runs.

| Instruction set | 0.2.0, tokens/s | int8, tokens/s | Ratio | GOP/s | Peak of the instruction | Share |
|---|---|---|---|---|---|---|
| AVX2 | 10.9 (10.4-11.5) | 28.4 (24.9-32.7) | 2.6 | 190 | 322 | 59% |
| AVX-VNNI | as AVX2 | 41.8 (35.2-47.4) | 3.8 | 280 | 358 | 78% |
| AVX-512 with bf16 | 36.9 (35.5-45.0) | 75.9 (74.1-82.2) | 2.1 | 508 | 728 | 70% |

The AVX2 kernel needs four vector units for its peak, and most Intel desktops have three, so expect less there.
With `--thread-count`, on AVX-512, as medians of two to ten runs:

| Shape | 1 thread, tokens/s | 4 threads | 8 threads |
|---|---|---|---|
| One `20b` block | 148 | 3.7x (AVX2: 3.3x) | 6.6x (AVX2: 5.9x) |
| The multiply instruction alone | | 3.6x | 7.1x |
| One block of width 4,096 with 8 key heads | 289 | 3.7x | 6.1x |
| `medium` | 4,230 | 3.5x | |

In an emulated swarm of 24 `small` stages, after 7M tokens, int8 ends 0.0013 and 0.0015 nats behind bf16 (two seeds):
`python -m benchmarks.convergence.run benchmarks/convergence/int8_plan.jsonl DATA`. No wider model was compared.

## The rates of 0.3.0

`python benchmarks/stage_rate.py --model 20b --kernels avx2 avx_vnni avx512_bf16 --chunk-count 4 --repeats 1` times a middle stage without
QK-norm on one Zen 5 core. Cells are the median and range of three runs, in tokens/s.

| Instruction set | 0.2.0 | int8 | Ratio |
|---|---|---|---|
| AVX2 | 10.9 (10.4-11.5) | 28.4 (24.9-32.7) | 2.6 |
| AVX-VNNI | as AVX2 | 41.8 (35.2-47.4) | 3.8 |
| AVX-512 with bf16 | 36.9 (35.5-45.0) | 75.9 (74.1-82.2) | 2.1 |

Expect less from AVX2 on most Intel desktops. Four and eight threads give 3.7 and 6.6 times one thread's rate (AVX2: 3.3 and 5.9). int8 costs
0.0015 nats against bf16 in `small` (emulated); no wider model was compared.
