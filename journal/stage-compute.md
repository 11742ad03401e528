# Stage compute

A worker has one compute thread, and microbatches of 512 to 2,048 tokens. The first executor used autograd and torch's
CPU attention, and reached 8,700 tokens/s on `small`: 15% of what the core can multiply in bfloat16.

Figures are measured on one core of an AMD EPYC (Zen 5) that other jobs shared, so rates drift by up to 35%.
The peak is oneDNN on a cache-sized product: about 190 GFLOP/s in float32 and 375 in bfloat16.

## Where the time went

- torch's float32 product uses MKL, which gets 70-80 GFLOP/s on this CPU. oneDNN gets 130-190.
- torch's attention takes 10 ms for the three passes of a `small` microbatch, more than the 9 ms that all its bfloat16
  products need. Its bfloat16 backward pass on `tiny` takes 7.2 ms, against 1.5 ms in float32.
- A bfloat16 product in torch returns bfloat16, so each needs conversions and a separate add to the accumulator.

## Options

Tokens/s of a middle stage (forward, then backward with recomputation): the median and the worst of five alternating
runs. `benchmarks/stage_rate.py --kernels ...` runs each row but the first, which is the first commit of `model/stage.py`.

| Executor | tiny | small | medium |
|---|---|---|---|
| Autograd, float32 | 61,000 (57,000) | 8,700 (6,700) | 740 (690) |
| Hand-written backward on torch, fused qkv and gate/up, float32 | 52,000 (52,000) | 8,600 (7,100) | 820 (790) |
| The same, bfloat16 operands | 43,000 (41,000) | 15,700 (11,900) | 2,440 (2,280) |
| C kernels, AVX2, float32 | 134,000 (103,000) | 11,400 (9,100) | 910 (870) |
| C kernels, AVX-512, float32 | 304,000 (202,000) | 24,000 (19,300) | 1,840 (1,770) |
| **C kernels, AVX-512, bfloat16 operands** | **509,000 (323,000)** | **42,600 (38,800)** | **3,600 (3,310)** |
| Share of the peak, float32 / bfloat16 | 72% / 61% | 83% / 75% | 91% / 90% |

Wrong guess: autograd's overhead was not the problem, and removing it gained nothing. The kernels were. (The torch
rows run attention's forward pass once more, since only autograd exposes its backward pass on every device.)

The choice: the passes are written once in Python (`model/block.py`) against an `Operations` protocol. One
implementation calls C kernels on x86-64; the other calls torch, for CUDA, float64 replays and other CPUs. Attention
needed a register-tile product anyway, and using it for every product also gives float32 output, conversion during
packing, and weight gradients added straight into the accumulator, with no temporary. On `small`, products now take 72%
of the time, attention 15%, norms and gates 6%, and Python and copies the rest. The recomputation skips the last block's
down projection, which is 5% of the operations.

The cost: the kernels do not use AMX, so on a recent Xeon oneDNN may be faster for wide models. That is not measured.
The torch implementation is tested on the CPU only; its CUDA tests run where a GPU exists, and have not run yet.

## The register tile

With AVX2, a tile of 4 x 16 has 8 sums, which barely cover the latency of a multiply-add. Two tiles of 6 x 16 now span
three packed panels, so the packing and every result stay the same. Tokens/s without recomputation on Zen 3, the median
of three alternating runs, before and after:

| Busy cores | tiny | small | medium |
|---|---|---|---|
| 1 | 174,400; 181,100 | 14,600; 15,400 | 1,098; 1,177 |
| 32 | 116,600; 112,600 | 9,970; 10,450 | 785; 800 |

Only `medium` on one core is clearly outside the noise. The first version was 20% slower, because unrolling made GCC
spill the sums. With AVX-512, 12 x 32 was 2-8% slower than 8 x 32, so that tile is unchanged.
[kept-activations.md](kept-activations.md) covers dropping the recomputation.

## What gained nothing

| Change | Result |
|---|---|
| Seven cache block sizes, from 128 x 256 x 512 to 256 x 512 x 2,048 | Within 3% on `small`; blocks of 256 columns lose 15% at width 5,888 |
| Groups of 256 or 1,024 tokens instead of 512 | Best runs within 4% on `tiny` and `small` |
| Aligning activations to 64 bytes | 4-8% slower on `tiny` and `small`: the alignment code costs more than it saves |
| Fixed glibc mmap and trim thresholds | Faster in five of six pairs, by 2-8%, which is within the noise. Kept, since the adaptive defaults depend on earlier allocations |

## Error

Relative L2 error of a two-block `tiny` stage against float64: 4e-7 forward and 7e-7 backward in float32; 6e-3 and 9e-3
with bfloat16 operands (7e-3 and 1.1e-2 on torch, which also rounds each product's output).

## Memory

A forked `tiny` process that runs the executor and the activation quantizer has 7 MiB of private memory.

`benchmarks/stage_rate.py --model 20b --vocabulary-size 49152 --repeats 1`, one run each. The process also holds the
saved weights and the accumulator in float32.

| Stage | Parameters | bfloat16: tokens/s | GFLOP/s | peak RSS | float32: tokens/s | GFLOP/s | peak RSS |
|---|---|---|---|---|---|---|---|
| First | 706M | 70 | 228 | 8.1 GB | 43 | 141 | 9.5 GB |
| Middle | 834M | 41 | 271 | 9.9 GB | 22 | 147 | 11.6 GB |
| Last | 706M | 68 | 295 | 8.2 GB | 34 | 145 | 9.7 GB |

That is 61-79% of the peak. `--thread-count 3` gives the middle stage 94 tokens/s in the same memory.

With two blocks and the vocabulary, an end stage would have 1.12B parameters: 11.2 GB in bfloat16 and 13.5 GB in float32
before any activation (arithmetic). It therefore holds one block. Gradients overwrite the activations they come from,
and logits exist 2^25 at a time. A float32 middle stage leaves only 0.4 GB of 12 for unsaved updates and queues.
