# limits-9: in a stage of few replicas, a worker exceeds the memory that `plan` prints

**Found by** an independent test of the limits, with stages of 155M to 285M parameters.

**How it showed.** With three replicas a stage and a `--max-memory-gb` of 5 to 30% above the figure of `plan`, workers exited at step 1 or 2.
With 285M parameters, one used 2.6 GB against a planned 1.8. The estimate has a constant 550 MB, which hid the gap in small models.

**Cause.** Three things that grow with the stage were in no estimate, and could not leave the heap.

- An aggregator holds the parent state, the next state and the evidence of each of its tiles until the step is saved. The heap budget spills only blobs above 8 MB,
  and a tile's are smaller. The aggregator reserved their bytes, which frees nothing in an empty budget, and the reservation ended before the blobs were released.
- The contributions to its tiles.
- A new local update and its offset, which are whole on the heap before they can be spilled.

The disk estimate omitted the states and the tiles' evidence. A replica's share is not bounded by a third: after step 1, two of six workers had the states of a whole stage.

**Fix.** The aggregator hands its blobs to the heap budget in batches of 32 MB (`HeapBudget.add_batch`), so they are spilled like updates, whatever its share. It reserves its inputs until the step is saved.
`estimate_unspillable_bytes` counts the rest. `plan`, `doctor` and `join` require the least cap whose heap budget holds that, and a worker accepts a replay only if it fits beside it.
The disk estimate includes four generations of the whole stage's states, and one round's evidence and spill files.

| Option | Why not |
|---|---|
| Add the states of the largest share to the estimate | That share is the whole stage, so every `20b` worker would need 2.9 GB more for a case that large stages never have |
| Map each state from its own file | Each mapping costs a descriptor, and a stage of `20b` has 954 tiles with three blobs each |
| Add the unspillable bytes to `estimate_memory_bytes` | The heap budget of a 16 GB machine would lose 1.4 GB at all times, and with it traces |

**A first attempt was too tight.** It required the fixed and the unspillable bytes, without the 5% of a cap that the budget leaves free. With 202M parameters, workers peaked at 1.74 GB under
a planned 1.8. With 285M, on overloaded cores, one reached 2.40 GB, or 2.35 after it had released free memory, against a planned 2.3 (measured, one run each). That excess was not profiled.

**The first fix missed the parent states,** as an independent review found. A small file is read as views of heap bytes, and the budget took every view for a mapped file,
so it neither counted nor spilled a parent state that came from disk. The test used the same wrong rule. `add_batch` now copies such views, which `test_batch_spills_the_blobs_that_were_read_from_small_files` checks.

**Cost (projected).** For `20b`, `plan` rises from 6.9 to 8.7 GB of memory, from 12.7 to 14.3 GB to audit, and from 28 to 40 GB of disk. A machine of 8 GB is now refused, and one of 16 GB keeps its heap budget and its audits.
A worker whose budget is full writes its batches to disk once more. The time was not measured.

**Tests.** `tests/worker/test_aggregator_memory.py` has one replica aggregate a whole stage, with the threshold of spilling scaled to it. `tests/planning/test_requirements.py` checks the estimates at the width of `20b`.

**What remains.** The bug is narrowed, and still open. With 285M parameters and the final estimate of 2.4 GB, before the parent states were counted, one of six workers exited at step 2 with 2.5 GB under a cap of 2.46 (one run).
With 202M and a cap 10% above the figure, none exited up to step 3. The worker fills its budget to 95% of the cap, so something outside the budget exceeds the other 5%; concurrent replays of tiles, pending batches and the new offset are candidates.
The estimate allows an aggregator inputs of four contributions. It gets more if fewer than a quarter of the contributors aggregate, or if it must open most inputs of a sketched round.
States that it fetches from other replicas are outside the budget until they are written. No run had whole stages of `20b`, or enough steps to approach the disk estimate.

**Later runs.** `benchmarks/whole_stages.py` ran with 285M parameters and a cap of 2.45 GB. Two of three runs with a table of peaks had workers above it, at up to 2.53 and 2.68 GB; the third stalled at step 2 ([limits-11](0.6-limits-11-slow-replay-fails-every-round.md)).
One exit was another bug ([limits-10](0.6-limits-10-two-stages-in-memory.md)). After that fix, a worker still exited at 2.6 GB during ordinary work. That peak was not profiled, and no further fix was tried.
An aggregator requests all moved states at once, and on a fast link they may wait on the heap for their validation (read in the code).

## K79 and K80

Both were read and not changed.

- **K79.** In `bf16`, a `20b` replica needs 11.6 GB and the check of an update 10.9 GB (projected), of which the 32-bit sums and the 16-bit weights alone are 5 GB. No accounting makes that fit 16 GB;
  it would take a replay of one block at a time. The worker declines, another auditor or a referee replays, and `plan` prints the 28 GB that an audit needs. The preset uses `int8`.
- **K80.** The 500 MB/s are the 80 GB of snapshots from which the referees compute each step's roots in 160 s. Referees divide the stages, so each of three needs a third.
  `plan` prints their disk's size but not this rate, and a whole save of that size is still unmeasured.
