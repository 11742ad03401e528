# A GPU with the bits of a CPU

The kernels were written without a GPU, and later [ran on one](#the-first-real-gpu) unchanged. In the other sections, bits are emulated, memory and work are counted from the product's own launches, and GPU times are projected.

## Problem

0.5.0 ran GPUs through torch. Their bits differed from a CPU's, so the operator had to trust each account, only the referee could check it, and tolerances let it skip about 5% of a gradient's terms.
That path also kept 1.09 GB for each trace while it counted 0.24 GB, and downloaded 3.3 GB of weight gradient in every hop.

## Exactness needs no new arithmetic

| Operation | What the GPU must do | Cost |
|---|---|---|
| int8 sums of 512 values | Nothing: they are integers, so tensor cores give them | None |
| Their scales | One FMA for each block, in order, so the depth cannot be split | 64 more registers a thread; tiles stay at 128 x 128 |
| bf16 and fp32 products, attention | One FMA chain for each output, on the float32 units | 3.5% of the operations, and a third of the floor |
| Softmax | The true maximum first, then a sum in the order of the keys | No flash attention: the scores go through memory |
| Norms, loss, gain and embedding gradients | The CPU's 16 chains and row order; no atomics | Small |

`native/formulas.h` holds the constants and elementwise formulas once. A `Vector` is 8 or 16 floats on a CPU and one on a GPU. The loops are not shared, since they are the part that differs.

Integer attention would save at most a tenth of a second in a hop that waits seconds for its upload, and would change every CPU's bits. It was not built.

The signs of zeros needed care in `fp32`, because an audit's witness hashes unquantized results. A product pads its depth with -0 times +0, which changes no sum, and a warp skips exactly
the blocks of keys that the CPU skips. Adding "harmless" zeros turned an underflowed -0 into +0.

## How it is delivered

| Option | Why not, or why |
|---|---|
| torch with exact kernels | Gigabytes to download for a volunteer, and it would only hold arrays |
| CuPy, as in the prototype | The same, and its compiler flushes subnormals |
| Triton | It needs a C compiler at run time, and hides the order of reductions |
| **PTX in the wheel, loaded with `ctypes`** | 0.64 MB compressed (measured), and 25 functions of the driver. `ptxas` compiles it in 5 to 6 s (measured), which the driver does once |

nvcc 13 labels its PTX 9.0, which only driver 580 accepts. `setup.py` relabels it 7.8. The first guess, that the label alone would do, failed on a pragma that is only a hint. Without that pragma, `ptxas` 11.8 assembles the file.

The driver's own pool (`cuMemAllocAsync`) replaces an allocator, and one stream orders all work, so freeing needs no events.

## Testing without a GPU

The prototype's emulator replaced the launcher, so the driver calls would have stayed untested. `tests/gpu/emulator.cpp` is instead a stand-in for the driver's library. Real worker processes load it unchanged.
It runs each warp alone from barrier to barrier, fills new memory with NaN, delays background copies, and traps on misalignment. `test_bits.py` takes 35 core-seconds.

| Planted fault | Found |
|---|---|
| Contraction of multiplications and additions; `fmaxf` | Both |
| Three missing barriers, two missing double buffers, a wait that ends too early | All six |
| An unchecked alignment; a padding of +0 | Both |
| The padding of an expert gate's sum | No; a test was added |

Longer shapes agreed once, outside the suite: depths of 31,488, attention over 2,048 tokens in four chunks, all three stages of `small`, and whole hops of `20b` and `20b-moe` at a width of 256.

`benchmarks/gpu/translated_ptx.py` runs the same tests on the PTX itself, translated to C++, with a GPU's single NaN. All finite values agreed. It found one test that a real GPU would have failed:
a trace takes a code from a NaN's payload, so an infinite row can unpack with other signs. Such a pass cannot be encoded on either machine, and the test now compares only where the values are finite.

Neither can show a wrong idea of `mma`, `ldmatrix` or `cp.async`. The test at a worker's start would.

## Work and time of a `20b` middle stage

| Part | Work a hop (counted) | Floor on an RTX 3060, ms | On an H200 |
|---|---|---|---|
| int8 products | 10.2 TOP | 100 | 5.2 |
| Products of attention | 0.35 TFLOP | 27 | 5.2 |
| Other kernels | 20.9 GB, from 30 in the prototype | 58 | 4.4 |

The floors are projected from published peaks. In the disassembly, the loop of the integer product has 87 instructions for 32 `mma`, and those of attention are about 80% FMAs.
An H200 will probably miss twice its floor: `mma` reaches only part of its peak, and a tile of 128 x 128 needs a byte from the cache for every 128 operations.
Volunteers' cards have a tenth of its rate or less, so no kernel uses its own instructions.

| Host time of a hop, with a driver that does nothing (measured on a shared core) | Launches | ms |
|---|---|---|
| `20b` | 828 | 16 to 30 |
| `20b-moe`, a loop over the experts | 7,234 | 239 to 262 |
| `20b-moe`, one launch for all experts' forward or backward products | 1,954 | 68 to 100 |

## The first real GPU

Measured in one run of `python -m benchmarks.gpu` at 5663f90f, on an NVIDIA H200 with 16 CPU cores.

- All 147 tests of the kernels passed at the first attempt. The emulator and the translated PTX had left no error that these tests find.
- Three hops of a `20b` middle stage and their local update have the CPU's eight roots. The card used 5.2 GB.
- A swarm with six GPU workers saved 30 steps. CPUs passed 64 audits of GPUs, and GPUs 78 of CPUs. No honest node was flagged, and a cheater on each kind was, after 15 and 18 s.

| Part of a hop | Measured, ms | Roofline from the card's measured peaks, ms | Ratio |
|---|---|---|---|
| int8 products | 20.3 | 10.9 | 1.9 |
| Products of attention | 10.7 | 6.8 | 1.6 |
| Softmax | 3.2 | 1.1 | 3.0 |
| Sums of the norms | 4.5 | 0.9 | 4.8 |
| Other kernels | 5.7 | 3.1 | 1.8 |
| Between kernels | 2.3 | | |
| **Arithmetic** (median of seven) | **46.7** | **22.7** | **2.06** |
| The same layers in bf16 PyTorch | 19.9 | | |
| With the transfers to and from the host | 82.5 | | |
| With the codecs and hashes | 309 | | |
| The same on the 16 cores | 3,034 | | |

The goal of twice the roofline is missed by 3%, as guessed above. The sums of the norms and the softmax are furthest from their limit; both keep the CPU's order of additions in serial chains.
**But the arithmetic is only 15% of a hop on this card.** The host's part is the next limit here, and it would be about half of a hop on an RTX 3060 (projected). An uplink of 100 Mbps is slower than either.
No consumer card has run the kernels, and neither have the experts at the size of `20b-moe`.

## Overlap

The CPU needs 0.32 core-seconds a hop for codecs and hashes (measured). Two compute threads, or a lock that a job releases while it encodes, would overlap all of it, but every invariant of the trainer assumes one job at a time.
The weight gradient is already deferred in 8 slices, and a hop has 8 segments. So the trainer launches one slice before it encodes a segment, which takes two lines.
That hides up to 55 ms on an RTX 3060 (projected), most of the codecs' time on four cores. The gain is not measured.

## Memory

A formula for the temporaries would go stale with each new layer, so the first test's hop is also the measurement. A test replays the busiest moment on a driver that only counts.

| `20b`, counted | Test hop, GB | Traces on 8 GB | Audits on 8 GB; on 12 GB |
|---|---|---|---|
| First stage | 3.95 | 20 | CPU; card |
| Middle stage | 5.00 | 3 | CPU; card |

The first budget forgot the heads of forward passes between their chunks, and was 0.24 GB short. A fixed reservation for audits left a 12 GB card too few traces, so traces now yield to a replay.
Moving traces to the host would cost 0.5 GB of transfers a hop, about half the time of recomputing them, and was not built.

## Faulty cards

| Option | Finds | Cost | |
|---|---|---|---|
| A whole hop on both, at the start | Wrong drivers and kernels | One hop of the CPU | Built |
| Real hops on the CPU, sampled | A fault after its signature | 17 to 50 core-seconds each, and weights on the host | |
| A fixed sample with a known result, before each signature | Every lasting fault of a unit, in time | 5% of the card | Built |
| Everything twice | Nearly every single fault | Half of the card's rate, and twice the energy | |
| Checksums inside the integer product | Single faults in about half of the time, and in stored weights | About 3% (projected) | Next, once a GPU can test it |

A rare fault hits a sample before an audited update with a probability of 5 in 7 at an audit rate of 2%, and of 1 in 4 with the first sample of 0.6% (computed). On probation, where most updates are audited, it usually does not. [Every kernel now runs twice](bugs/0.6-K25-one-wrong-bit-convicts-the-owner.md).

In 24 simulated swarms with random faults and cheaters, 30% of the workers used emulated cards, and nine of those turned faulty. No rule was violated.
A review of the volunteer's life cycle found that a suspension kept the whole card, since the process outlasts its worker. A pause and a worker's end now free it.

A replay on a GPU may only acquit, and the CPU repeats whatever would convict. Repeating it on the GPU would be faster, but an input on which the two differ would then frame a node.

## What went

`inexact_accounts`, the torch operations, seven tolerances with their control replays, and the kernel that measured a tensor's distance from its cells.
Stored statements can still say `inexact`. They decode, and count as no evidence. A run of 0.5.0 with torch workers and a flag was upgraded, exported and checked (measured once).

## The rules of 0.6.0

### What runs where

The card holds the weights, the gradient sums and the traces, and computes every pass. The CPU keeps the codecs, hashes, expert routing, local updates and averaging.
While it encodes, the card adds an earlier hop's weight gradient.

At its start, a worker measures a hop's memory and gives the rest of the card to traces; an 8 GB card keeps 3 of `20b` (computed). 
It audits on the card if a replay fits there, which for `20b` takes 12 GB, and otherwise on the CPU.
An update of a GPU can have more hops than a slow peer replays in time, and a referee then gets it, so give the referees GPUs too.
The machine needs as much memory as without a GPU, since the CPU can take over. A paused or suspended worker gives the card's memory back. If an allocation fails, the worker says so, drains and exits.

### Faulty cards

| When | Test against the machine's CPU |
|---|---|
| Before the first pass of a stage | A whole hop at the run's shapes |
| Before each signature | A norm, a product and attention at the run's widths, repeated for 5% of a pass's operations |
| Before an accusation or a conviction | The whole replay: a GPU can only acquit |

After a mismatch or a driver error, the process logs `gpu_failed`, drops the hops that are not in an update yet, and continues on the CPU.
A fault that lasts therefore gets no signature. **A single wrong bit between two tests can still reach a pass or an audit, which is flagged if it is replayed**, so do not overclock the card.
The operator can overturn such a flag.

The journal has [the design and its alternatives](exact-gpu.md).
