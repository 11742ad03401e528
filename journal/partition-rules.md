# Which rules a partition needs

**Problem.** Five rules handled a partition among the workers, of which four predate the link survey. And in [a run of 10,008 workers](where-the-time-goes.md#what-stands-in-the-way), a partition of 60 s stalled two rounds for 145 s.

## The stall

The run's events showed that the two stages stayed in `Aggregating`: their aggregators were told to close their tiles after 118 s, the phase's timeout, and the rounds failed 20% later.
In two stages that did save, only 218 and 238 of about 310 connected replicas had contributed. All did so within 3 s of the cutoff, and none later, although a replica without the plan should ask the supervisor after 5 s.

**Cause.** The partition had cut off some of the three seeds of the plan's relay tree. A replica waited for its relays as long as the stage's *reported* uplinks would need for the plan.
An emulation reports them in the bytes of its small tiles, while a plan has its real size, so the wait outlasted the round. With over 40% of a stage below lost seeds, no deadline could be projected.
A real stage would have waited 8 s at 40 Mbps, and 60 s at 5 Mbps (arithmetic). In the emulation, any departure of two seeds had the same effect without a partition.

**Fix.** The wait is that of links of 10 Mbps, whatever is reported. A request that is too early costs the lab one plan, and one that is too late costs a replica its round.
Simulated with 12 replicas whose three seeds are cut off at the cutoff: the step took 40 s and a failed round before, and takes 17 s now, like the others (`tests/testbed/test_lost_plan_seeds.py`).

**Wrong guesses.** I first suspected fetches of states from unreachable holders, and then contributors that had dropped their updates for a flag. Neither explains contributions that are either early or absent.

## Removing each rule

All simulated, with steps of 2 s. The lasting partitions are seeds 0 to 5 of each kind of `benchmarks/partitions.py`.
The incomplete ones are three seeds each of a bridged, a one-way, a stage-internal, a complete and a random cut of 40% of the links, for 70 s, in two stages of 7 to 9.

| Removed | Lasting: mean and longest recovery | Incomplete: steps; tokens | Decision |
|---|---|---|---|
| Nothing | 28 s; 51 s | 287; 355,000 | |
| The survey and `sides.py` (seeds 0 to 2) | No small side recovered in 200 s. Split stages took 60 to 80 s instead of 21 | | Kept |
| All three rules below | 28 s; 51 s | 287; 342,000 | |
| Replicas that a round did not reach stay out until they have its step | | One case fell from 16 steps to 11, and from 18,000 tokens to 8,000 | Kept |
| After a timeout, only contributors aggregate | | With the next row: 291; 360,000 | Kept: without it and without a survey, as for a fault that probes do not show, a side of three saved nothing in 120 s |
| The first stage changes sides after 24 idle intervals | | | **Deleted** |

The first column alone said that all three could go. Two fault tests said otherwise, so I deleted them twice and restored one each time. The deleted rule acted only after 24 intervals, and the survey starts after 3.
What is given up: if probes pass where tensors do not, and the first stage's side lacks the hosts for a later stage, only placement repairs that. No test or simulated fault has that form.
The two kept rules are now a few lines of `saver.py`, and `partitions.py` is gone.

**A round that can still fail.** Without the survey, a side of exactly three can lose one more round, if one of the three still lacks the previous step at the timeout. `test_replicas_that_lag_without_isolation_count_towards_the_majority` counts that as a rejection.
It happened with that test's seed at one intermediate commit, where [silent sources had delayed the replica's download](bugs/download-silent-sources-postpone-a-chunk.md), which is fixed.
