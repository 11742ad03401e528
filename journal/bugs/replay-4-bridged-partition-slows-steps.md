# One worker that reaches both sides of a partition slows every step (partly open)

**Found by** an independent test of the fix for partitions.

**How it showed.** With sides of three and three in each stage, one more replica that reached both, and no relay, steps took about 30 s instead of 5. In the simulator they take 15 to 35 s instead of 2.

**Cause.** That replica joins both sides into one group, so a survey isolates nobody. Each round then waits for the timeouts of the tiles that cross the partition. Slow steps with work also restart the timer of the survey.

**Fix.** A replica leaves a group if it misses enough of it for a side: three, and a quarter of those that it has probed. A round that divides its contributors also starts a survey.
Isolated replicas get no screens or audits, and no cutoff waits for their updates. The referee checks them, and screens a stage whose majority is isolated.
In five simulated cases with one to four bridging replicas a stage, the longest step took 9 to 13 s, and steps of 2 s resumed within 26 s.

**Failed.** With only the new groups, steps still took up to 21 s, since screens went to isolated replicas. With four bridging replicas, nobody was isolated.

**What remains.** A stage of five, with sides of two and one replica between them, still takes 12 to 20 s a step. Two colluders that refuse honest replicas cause the same reports,
and must not isolate them: they would be the majority of the remaining three.

**Cost.** Colluders that are three and a quarter of a stage can isolate an honest replica, for which they needed a majority. That many could already form a side of a round.

**Test.** `tests/testbed/test_bridged_partition.py` and `tests/coordinator/test_sides.py`. `tests/known_bugs/test_bridged_partition.py` shows the rest.
