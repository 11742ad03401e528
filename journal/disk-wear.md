# A `20b` replica's writes, from 1,100 GB a day

**Problem.** With 16 GB of memory a replica wrote 926 GB a day, and about 190 more for audits
([step-costs.md](step-costs.md)). The target is 100 GB within 12 GB of memory. The process had no memory to spare, and
local updates needed 6.4 GB, because each lived until the last hop whose offset summed it had been submitted.

**Method.** `benchmarks/real_stage.py`, a step every 200 s, one run a figure. Writes are dirtied pages. The hops are those of an
early stage (a round trip of 1.5 steps), and their tensors are noise, half as large again as real ones. Both are the worst case.

## Changes

| Change | Gain alone | Cost |
|---|---|---|
| Gradient sums in bfloat16, rounded in the product's kernel once a hop | 1.67 GB of memory, and half of an audit's sums | 0.2% of rounding a hop, beside 10% from the 4-bit update. Not run for convergence |
| The next update lists each new offset, and its audit checks them | 15 updates in memory become 6, and 14 stored offsets: 6.4 to 4.0 GB | A field in the header and in the hop record |
| The supervisor's answer names the tiles that any check of the update reads | A sampled update writes 0.28 GB instead of about 5, synced in 0.3 s | The subject learns the tiles, after it has committed |
| An audit takes the buffer of an early recomputation, and its sums count against the heap budget | 1.5 GB at the peak (computed) | One recomputation for each replayed pass, at most |
| A new update may exceed the budget until the load that follows, and the cleared sums are unmapped | The seventh update, 0.42 GB | Page faults for 1.67 GB an update |
| Only the excess is spilled, from the newest offset on | An offset spans 2.75 peaks and an update one, so a GB of shortfall costs 160 GB a day instead of 430 | |
| Screened tiles of saved updates stay one step instead of five; `malloc_trim` after loads and spills | 0.27 GB (computed); 0.4 to 0.7 GB of free heap | |
| Published updates of half a bit ([averaging-bits.md](averaging-bits.md)) | 22 GB a day | |

| Middle stage | Peak, GB | GB a day, with audits |
|---|---|---|
| Before | 11.3 | 1,116 |
| The first four changes, with a budget that I had estimated too high | 13.4 | 394 |
| All, within 12 GB | 11.9 | 323, and 335 with the last change below |
| All, with 1.3 GB more | 13.2 | 89 |

End stages have 15% fewer parameters, and write 75 to 77 GB within 11 GB. **The middle stage misses the target by 1.3 GB of memory:**
all its offsets are written, 225 GB a day. `--max-memory-gb` may therefore raise the share of a machine to 85%.

## Checking an offset without its terms

An audit compared one secret tile of a pass's offset with the sum of its terms, so the terms had to outlive the hop.

| Option | Why not |
|---|---|
| Name the tile when the terms are saved | A cheater then builds offsets that are honest in that tile alone |
| Derive the tile from the offset's hash | It can try offsets until the tile is an honest one |
| A signed challenge for each offset | It learns the tile first, and drops only the hops that would fail |
| Check only the offsets of backward passes | Forward passes could use any weights |
| Audit a forward pass with the update that closes next, not with its hop | A screen's dispute still needs the offset, and credit would depend on two updates |
| **List the offset in the next update** | Chosen. The tile stays secret until after the commitment, and every listed offset is checked, not one of them |

A hop then names that earlier header instead of the terms. The header joins the terms' headers that the supervisor looks up
among the submitted updates, so one that was never sampled is replayed. Small stages list nothing and keep their terms.

## What would close the gap

None of these was built. Effects are computed from the benchmark's sizes.

| Option | Effect | Why not |
|---|---|---|
| No second copy of the weights: load only when no pass is open | 1.7 GB, which meets the target | Draining and lost early recomputations would cost 2 to 5% of a bottleneck stage |
| Copy only the backward operand, and load when no forward pass is open | 0.85 GB: about 170 GB a day | Still a miss, and it delays every load |
| `local_steps = 2` | Meets the target | 0.037 nats with the earlier optimizer |
| 3-bit updates | 0.6 GB | No such codec |
| Recompute offsets while their terms are unsaved | None at this budget | Salvage keeps a hop's offset past the next peak, so each is written anyway |
| No salvage under memory pressure | Most offsets are freed before a peak | Flags touch over half of all steps |
| A snapshot every 64 steps | 22 GB a day | Loads sum twice the terms |

## Wrong guesses

- I estimated the rest of the process at 8.5 GB, and it was 10.3. Hop tensors, free heap, the buffer pool's high-water mark and the audit were each about 0.5 GB more.
- Spilling freed nothing at first, since glibc kept the chunks' pages.
- The benchmark's checked tiles were every 50th, which included all of its own, so it kept five steps of aggregator inputs.
- One run peaked at 10.6 GB only because it measured just after an update, when the sums are unmapped.
- In a real swarm of newcomers most tiles have an open check, and those parts of saved updates grew to gigabytes outside the budget. They now count.

## The resulting layout

### One replica

A stage above 2^26 parameters is **large**. It keeps only its local weights and its gradient accumulator in memory.

| Data | Where a large stage keeps it |
|---|---|
| Saved step | The memory-mapped snapshot. Each read applies the later updates to one tile, and gives the same bits |
| Accumulator | In bfloat16, if the arithmetic is `int8` |
| Unsaved updates, offsets, an aggregator's inputs, an audit's downloads | On the heap, up to 70% of the machine's memory for the process; the excess in unlinked files, offsets first |
| Saved updates | Only the tiles with open checks. The next update lists each new offset and answers for its sum, so no hop needs the terms |
| Evidence of a sampled update | On disk, with only the tiles that the supervisor names |
| Activations and gradients | On the heap |
| An audit | It borrows the trainer's executor, and accumulates the gradients of at most three matrices |

With 16 GB or less, the snapshot does not stay in the page cache, so the stage needs an SSD.

### Disk wear

| Source | GB a day at a step every 200 s |
|---|---|
| Offsets (5 a step, 104 MB each), unless they fit in memory | 225 |
| Snapshots, every 32 steps | 45 |
| Published updates and optimizer states | 30 |
| Audits at the 2% floor | 13 to 33 |

**A middle stage on a 16 GiB machine therefore writes up to 335 GB a day,** which uses up an SSD rated for 600 TB in five years.
`--max-memory-gb` replaces the 70% with at most 85%; with 14.2 it writes 90 GB, as larger machines do. Writes fall in proportion as `step_interval_s` grows.
[`swarmpipe plan`](../docs/reference/configuration.md) gives the size of the state directory.

## Two further cases

Measured at 6efef53 with `--thread-count 8 --step-count 4`, one run each, side by side on a busy machine.

| Case | Peak GB | GB a day | Core-seconds a step besides passes |
|---|---|---|---|
| Middle stage, `--kernels avx_vnni` | 12.03 | 285 | 95 |
| Last stage, `--replica-count 4` | 10.05 | 817 | 88 |

The second case is the one that reached 14.6 GB in the real swarm. Its memory now fits, but a replica that aggregates a quarter of
its stage spills those states and inputs to disk. Both cases exceed the 80 core-seconds that are 5% of eight cores; before the whitened
contributions and the other changes here, a step cost 50 to 63. The share of that rise that is due to the machine's load was not separated.

## The figures of 0.3.0

Each column is one run of six steps on four threads of a busy machine, whose times vary by up to 80%.

| Stage | Middle | Middle, `--memory-gb 13.5` | First | Last |
|---|---|---|---|---|
| Peak memory without page cache, GB | 11.9 | 13.2 | 10.9 | 9.7 |
| Writes at a step every 200 s, GB a day | 335 | 89 | 77 | 75 |
| Time a step in which no pass can run, s | 17 to 29 | 21 | 17 | 12 |
| Restart from disk, s | 15 to 30 | 17 | 20 | 17 |

## From 270 to 86 GB a day

The benchmark now computes every hop, at a step every 160 s, with the 12 open hops of a stage in the middle of the pipeline. 0.3.0 writes 270 GB a day in it.

| GB a day | 0.3.0 | Traces, and one copy of the weights | Final | The last change |
|---|---|---|---|---|
| Published updates, optimizer states and spilled offsets | 183 | 32 | 33 | |
| Updates that an audit displaces | 6 to 16 | 93 | 0 | An audit waits up to one step for memory, and a step has two updates instead of four |
| Evidence of sampled updates | 16 to 24 | 22 | 10 to 15 | |
| Snapshots | 56 | 56 | 38 | One every 48 steps instead of 32, so a load applies 24 published updates on average instead of 16 |

Dropping the second copy of the weights freed the 1.7 GB that the offsets lacked. Traces get only what is left after them: a GB of traces saves at most 8% of the compute, while a GB of offsets saves 160 GB of writes a day.

The first run on eight fast cores then peaked at 13.2 GB during an audit. I suspected the buffer pool, wrongly. The tensors of 48 hops a step take 1.4 GB, where the estimate had a fixed 24 hops, and the heap
blocks of evicted traces became resident again as later traces cycled through them. Unsaved hops now count against the budget, and the heap is trimmed after each hop while memory is short. The peak is 11.95 and 11.98 GB on two machines.
An early stage, the end stages and a stage of few replicas were not measured again.

## An offset for each update

**Problem.** Once no crash excused missing evidence, a replica synced each 4-bit update (835 MB a step) and each summed offset (314 MB), because the check of a pass compared its offset with the tiles of its terms.
With the inputs of its tiles, it wrote a projected 755 to 880 GB a day. The goal is 440.

| Option | Why not |
|---|---|
| Keep the terms in memory, and recompute them after a crash | A term is needed until its last pass is released: 7 to 12 updates, or 3.3 to 5 GB |
| Recompute a term for each check | A term's replay needs its own offsets' terms, and costs 2 to 7% of the compute without any crash |
| Store only some tiles of each term | The subject then knows which tiles are never compared, and forges those without risk |
| **Each update commits to its own 1-bit offset, and local weights subtract the sum of these** | Chosen. The update's replay verifies the offset in every tile, so a pass needs no terms. Offsets take 209 MB a step |

Only the check of a contribution still reads an update's tiles. They stay in memory until it is released, and after a crash the worker replays the stored passes.
Both guarantees hold: an honest worker can always answer, and a forger that feigns a crash has no replay that gives its signed root, so its check stays held.
A worker whose budget cannot hold a replay, or whose saved step is not on disk, stores the tiles as before.

The recomputation first queued behind the audits of others, and in small models each slice waited for a turn. It has its own job kind, and runs for 0.1 s at a time.

`benchmarks/real_stage.py` then wrote 316 MB in a step of three hops, and 69 MB for snapshots (measured once). Without those hops' inputs that is 271 MB, against a projected 262 MB of offsets and published tiles.

After 1,000 steps of a model of width 128 in 2 stages of 10, the held-out loss was 2.999 with the summed offset and 3.002 with one for each update (emulated, one seed).
A trial with offsets of half a bit ended at 2.977. That would save 55 GB a day and half of the checks' bytes, but it needs more seeds and is not in the source.

## The rules of 0.6.0

A replica writes only what it cannot recompute after a crash. For a middle stage of 167 replicas with 2,400 GFLOP/s, `plan` projects:

| Writes | MB a step | GB a day |
|---|---|---|
| The input tensors of 29 hops | 384 | 202 |
| The offsets of two local updates | 209 | 110 |
| A snapshot every 48 steps | 69 | 37 |
| The published update | 53 | 28 |
| Proofs and optimizer states of its tiles | 36 | 19 |
| All | 751 | 396 |

That uses up an SSD rated for 600 TB in four years. Below about 10.7 GB for the worker, a replay does not fit in memory, so local updates are written too,
which adds 450 GB a day (computed). A faster uplink, or a stage with few replicas, also writes more.
