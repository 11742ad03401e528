# Memory and disk writes of a 20b replica

[step-costs.md](step-costs.md) has the later figures, for steps of 200 s.

**Problem.** A replica must fit 12 GB. The executor benchmark had 9.9 GB in bf16 and 11.6 GB in fp32 for a middle stage,
before any update, open hop or round. Nobody had counted disk writes.

**Method.** `benchmarks/real_stage.py` in a 12 x 10^9 byte memory cgroup; middle stage; one core of a shared machine.
Writes are the process's `write_bytes`, which counts dirtied pages. Unlinked spill files count in full, since in a real
run they outlive the kernel's 30 s writeback delay. The benchmark holds the tensors of 44 hops a step and skips their
products, because the one hop a minute that a single core does would have hidden most of the writes.

| | Before | After |
|---|---|---|
| Peak without page cache, bf16 | 10.5 GB | 8.6 GB |
| Peak without page cache, fp32 | killed by the cgroup | 10.3 GB |
| Writes a step, without the snapshot | 9.87 GB | 1.99 GB |
| Writes a day, without audits | 1,482 GB | 316 GB |
| Writes of a one-hop audit, and of the round that runs beside it | 9.9 GB | 0.45 GB |
| That audit | 94 s | 55 s |
| Loading the local weights | 1.7 s | 2.5 s |

1,482 GB a day would use up a 1 TB consumer SSD (600 TB) in 13 months.

## Each change

The gains are from the benchmark's per-operation counters; the changes were not run one at a time.

| Change | Gain | Cost |
|---|---|---|
| Read the saved step from the mapped snapshot plus later updates | 3.3 GB become page cache, which the kernel can evict | Each read applies up to 16 updates. In fp32 little cache remains: the run read 38 GB from disk, against 5 GB in bf16 |
| Stop spilling blobs that are already mapped. `MappedChunks` subclasses `list`, so the evidence store took them for heap data and copied them | About 5.2 GB a step (the remainder of the total) | None: a bug |
| Keep up to 1.8 GB of activations and gradients on the heap. At 10.5 MB each, all were above the 8 MiB spill threshold | 1.9 GB a step | Up to 1.8 GB of the memory gained above |
| Recompute offsets instead of storing them | 209 MB an update (they had 2 bits; they now have 1) | One more pass over the updates at each load and after each replayed pass |
| Accumulate only the compared matrices in a replay | The 3.3 GB file-backed accumulator is gone. It was written back again after every pass | Coverage; see below |
| A snapshot every 16 steps instead of 8 | 30 GB a day | A joiner downloads 0.4 GB more on average |

**Audit coverage.** An update has unit RMS per matrix, so checking one tile needs its whole matrix. An audit of a large
stage now takes its 16 tiles from the matrices of two random tiles. Falsifying a share f of the parameters in whole
matrices is caught with probability 1 - (1 - f)^2, down from 1 - (1 - f)^16. That is still at least the share of work
saved. All passes are replayed and compared as before.

**In a swarm.** With the threshold set to 0, so that `tiny` stages and the referee took these paths, a 3 x 4 swarm saved 46
steps through two joins, two restarts and a restart of every node. It flagged its one `zero_update` cheater and no honest
node, and the checker found no violation.

## Rejected without building

- **A writable mapping of the saved step.** Every step dirties all of it: 480 GB a day.
- **An anonymous audit accumulator.** 3.3 GB more does not fit in fp32.
- **Borrowing the trainer's accumulator for audits.** Training would stop for the whole audit, and hops would time out.
- **2-bit local updates.** They would halve the largest remaining write (240 GB a day), but a rounding difference then
  moves a value four times as far, and the audit tolerance is calibrated for 4 bits.
- **Local updates in memory.** Audits of contributions need five steps of them: 8.3 GB.

## Wrong guesses and what remains

- The snapshot looked like the large write. It was 4% of the total.
- A single measurement of the matmul peak is useless on a shared machine: fp32 gave 138 to 227 GFLOP/s, and one run
  appeared to reach 124% of it. The benchmark now takes the best of 20, which still fails while the core is shared.
- Step 0's snapshot is written twice, once a run.
- With very few replicas an aggregator loads the optimizer states of all its tiles at once: 0.4 GB each for the old and
  new states at three replicas. That case was not run under the limit.

## The rules of 0.6.0

### A hop

1. The forward pass decodes an activation from the previous stage, computes the blocks in 8-bit integers, and sends the result on.
   It keeps its intermediate values, the **trace**, in 6 bits.
2. The gradient returns minutes later. The replica computes other microbatches meanwhile, and its local weights may change.
3. The backward pass combines the trace with the *current* weights, so no earlier copy of them is needed. If the trace was evicted, the replica first repeats the forward pass.
4. The weight gradient is added to the local update when no other pass is waiting.

Weights may also change between the four segments of a pass. Its receipt therefore names the weights of each segment, and an auditor can still replay it bit for bit.
An audit loads its own copy of the weights, and runs in slices that alternate with the replica's passes.

For averaging, a replica sends 2 bits a parameter and aggregators publish half a bit (`contribution_bits`, `published_bits`), which is 270 MB of upload a step.
The embedding and the head take 4 and 2 bits (`published_vocabulary_bits`), so an end stage uploads 350 MB.
The replay of its tiles adds 19 MB with 167 replicas, 76 MB with 20, and about 190 MB with 3 to 6.
Replicas with thin uplinks send fewer bits and aggregate no tiles.

### Memory

A worker uses up to 70% of its machine's memory, which is 12 GB of 16 GiB. `--max-memory-gb` lowers that, or raises it to at most 85%.

| Use | GB | When memory is short |
|---|---|---|
| Local weights in int8, once for each direction | 1.7 | Required |
| Gradient sums in bfloat16 | 1.7 | Required |
| Passes in progress, messages and the process | 3.4 | Required |
| Each trace | 0.24 | Evicted first |
| Each unsaved local update; its offset | 0.42; 0.10 | Written to files next |
| An audit, while it runs | 3.5 | Waits for up to one step, and then displaces the two rows above, except for three traces. A worker that cannot hold it even then leaves the audit to another |
| The saved step in float32 | 3.3 | Mapped from a file and not counted, so the disk must be an SSD |

An audit may take the process to 85% of the machine's memory, within its cap. In `bf16`, a replica needs 11.7 GB and an audit 6 to 9.4 GB more,
so a machine of 16 GB trains but leaves the audits of passes to larger machines and the referees.

An early stage waits longest for its gradients, so it has the most traces and recomputes most often.
