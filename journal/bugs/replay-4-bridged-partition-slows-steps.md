# One worker that reaches both sides of a partition slows every step (partly fixed)

**Found by** an independent test of the fix for partitions.

**How it showed.** With sides of three and three in each stage, one more replica that reached both, and no relay, steps took about 30 s instead of 5. In the simulator they take 15 to 35 s instead of 2.

**Cause.** That replica joins both sides into one group, so a survey isolates nobody. Each round then waits for the timeouts of the tiles that cross the partition. Slow steps with work also restart the timer of the survey.

**Failed.** A replica left its group if it missed three replicas and a quarter of those that it had probed, and a round that divided its contributors started a survey.
In five simulated cases, the longest step then took 9 to 13 s, and steps of 2 s resumed. But three of nine replicas that refused one honest replica now isolated it: it earned 0 credits in 60 s instead of 71, beside about 110 for the others.
That is worse than slow steps, so the change was undone. Requiring a whole side to leave does not help, since colluders can refuse three replicas, and their probes then equal those of this partition.
A fix must make rounds, screens and replays fast without isolating anybody. A relay removes the effect.

**Fix.** [Nobody waits twice](../delivery.md#a-bridged-partition) for a peer that did not deliver. Steps take 4.8 s instead of 12 s, against 2 s without the partition (simulated).

**Test.** `test_bridged_partition_*` in `tests/testbed/test_partition_sides.py`. `test_minority_that_refuses_*` in `tests/coordinator/test_sides.py` rule out that attempt.
