# scale-2: a stalled replica made all earlier stages drop their hops

**Found by** an independent test of wide stages under load.

**How it showed.** One starved machine of 22 cost 4.2% of all honest hops for 90 s. With stalls of 9 s, earlier stages dropped microbatches as `lost_downstream` that the stalled replica completed seconds later.
After a partition, 1,800 hops were refused as `duplicate_batch`.

**Cause.** Each step of a gradient's recovery had one attempt, and the peers' timeouts (6 s) were shorter than the supervisor's (7.5 s in `20b`).

| Path | What was final |
|---|---|
| The supervisor refuses a substitute, because it still hears the original, or the substitute cannot reach it | The predecessor dropped the hop, and blamed the substitute |
| The original holds the hop, but never got the gradient: a stall cancelled the transfer, or one link is cut | The predecessor discarded the gradient that it had been given |
| The gradient's sender reaches neither of the two earlier replicas, or the first stage's | It discarded the gradient |
| The original returns after a substitute has taken its hop | Its whole update was refused, and nobody told it why |

**Fix.** One rule: whoever has a gradient keeps it, and tries again after 3, 6, 12, 24, 48 and 96 s while the hop is fresh (`PipelineState.schedule_retry`).

- After a refusal, the predecessor awaits the original again, and repeats the repair. The supervisor grants it again to the same substitute, and also replaces a replica that a link survey has isolated.
- If the original still holds the hop, the predecessor sends the `Repair` to it. Its supervisor verifies the gradient's signature, as for a substitute.
- A sender's retry begins with a `CheckHop`, so it uploads nothing to a node that is gone. Its hop is closed meanwhile, and delays no drain.
- A replica's `StageView` lists the batches that another replica has taken. It drops those hops, and salvages the rest of the update, as after a flag.

**Not chosen.** Granting a substitute whatever the original's session would repair faster, but two neighbours could then take an honest replica's hop at will ([hop-validity.md](../hop-validity.md)).
A retry at a fixed interval would upload two tensors, 12 MB in `20b`, some forty times for a replica that is cut off from its peers only.

**Cost.** A hop behind such a replica is dropped after up to 190 s instead of at once, and its predecessor uploads up to seven repairs. `StageView` has one more field.

**Result.** The script's stalls dropped no hop, against 14 to 19 microbatches. `benchmarks/unpaid_hops.py` simulates 12 stages of 6 for 6 to 8 steps, with churn, two stalls of a tenth of the workers, and two cuts of a fifth.
The second column includes [the fix of late acknowledgements](0.6-K30-late-acknowledgements.md). Each cell is one seed.

| | c72b20d6 | Both fixes |
|---|---|---|
| Honest hops unpaid, seeds 4 to 6 | 5.5; 8.8; 6.8% | **2.1; 2.3; 5.3%** |
| Of those, `lost_downstream` and `gradient_timeout` | 334; 268; 430 | 15; 5; 2 |
| Refused as `duplicate_batch`, before any salvage | 23; 43; 30 | 0; 0; 6 |
| Paid hops a second | 9.3; 7.4; 8.5 | 8.8; 8.6; 7.9 |
| Unpaid with one cheater, seeds 2 and 3 | 14.4; 14.8% | 10.0; 9.0% |

This fix alone gave 9.2% with seed 2. The goodput did not measurably rise. In seed 6, 152 hops were stale and 133 more completed but not saved. A cheater lies on a sixth of the paths here, and its flag explains most of the last row.

**Tests.** `tests/worker/test_repair.py`, `test_hop_that_a_substitute_has_taken_costs_no_other_hop_of_its_update`, `test_node_learns_which_batch_of_its_refused_update_is_taken`.

**What remains.** A substitute that fails after its grant gets no second one. [Restarted replicas](0.6-restarted-replica-gets-no-substitute.md) and [open claims](0.6-open-claims-lost-at-a-failover.md) were fixed later.
