# A partition suspended and omitted honest aggregators (full-1)

**Found by** [the third run of 4,008 workers](../client-configuration.md).

**How it showed.** A partition of a quarter of the workers caused 275 `aggregating` penalties. 172 went to workers that it had cut off. 103 went to workers that stayed connected, and whose tiles were omitted too.

**Causes and fixes.**

| Cause | Now |
|---|---|
| Only the failure of most aggregators counted as an outage | So does the absence of over 5% of the replicas, and of more than three. A failure in such a round is scored, and the third suspends |
| After a failed auditor, the referee had one median attempt, which half of all honest attempts exceed | It has two, like the auditor |
| An aggregator must serve the input of each contributor that sends no sketch, and had the time for 5% of them | The inputs of absent contributors count too |
| An auditor that lacked any tile counted as cut off, even if that tile's aggregator had left | Only the tiles of the remaining aggregators count |
| A replica that had fallen silent could be drawn as an auditor | It cannot |

A departed auditor is also [replaced by a peer](0.6-full-2-stage-waits-for-overloaded-referees.md).

**Result** (simulated, one seed, all fixes together). The stage has 40 replicas with the costs of `20b`, and a calm save takes 27 s. Ten replicas are cut off from everyone.

| The cut begins, s after the cutoff | 12 | 16 | 19 | 22 |
|---|---|---|---|---|
| Penalties: before; after | 8; 0 | 8; 0 | 7; 0 | 4; 0 |
| Connected aggregators omitted | 0; 0 | 0; 0 | 1; 0 | 4; 0 |
| The save, s | 39.9; 39.4 | 39.3; 40.2 | 41.3; 41.7 | 44.3; 40.4 |

Real processes, with stages of 5 and 20 replicas and three partitions of 8 workers, had 6 penalties in the wide stage before and none afterwards (measured, one run each).
The narrow stage had 2 and 4, all of workers that were cut off, since two absent replicas are no outage. In both runs, it once had to repeat a round with three replicas, which took 21 and 28 s instead of 10.
The run of 4,008 workers was not repeated.

**Cost.** An aggregator and an auditor that both stall delay a wide stage's save by one more median attempt. [An earlier projection](../spare-uplinks.md) put that at up to 5 s, in each save with such a straggler.
Colluders that are over 5% of a stage, and leave in every round, spare a failing aggregator for two steps.

**Tests.** `tests/coordinator/test_round_outages.py`.

**What remains.** If an auditor fails and the referee is slow too, the aggregator is still omitted, and outside an outage it is suspended: a late attempt does not show which end was slow.
When many connections are reset at once, the first 5% are suspended before the outage is evident.
