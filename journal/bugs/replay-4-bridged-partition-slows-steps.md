# One worker that reaches both sides of a partition slows every step (open)

**Found by** an independent test of the fix for partitions.

**How it showed.** With sides of three and three in each stage, one more replica that reached both, and no relay, steps took about 30 s instead of 5. In the simulator they take 15 to 35 s instead of 2.

**Cause.** That replica joins both sides into one group, so a survey isolates nobody. Each round then waits for the timeouts of the tiles that cross the partition. Slow steps with work also restart the timer of the survey.

**Fix.** None was attempted. A relay removes the effect.

**Cost.** None.

**Test.** `tests/known_bugs/test_bridged_partition.py` is an expected failure.
