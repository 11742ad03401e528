# limits-11: a slow replay failed every round of a small stage

**Found by** `benchmarks/whole_stages.py`, with three replicas for each stage of 285M parameters, on overloaded cores.

**How it showed.** No step was saved for 15 minutes, until the benchmark gave up. Each of 13 rounds ended with "no 3 hosts could exchange most tiles", and all six honest workers were suspended as aggregators.
Two earlier runs on less loaded cores had saved six steps each.

**Cause.** A replay gets about twice the median one, and a single late aggregator is omitted, because a repetition of the round was assumed to be faster than a longer wait.
After two suspensions, one replica aggregated most of the stage, so its omission failed the round, and the repetition had the same limits.
The timeout doubles after failed rounds, but only if they have reached it, and these ended before it.

**Fix.** Once a round of the step has failed, replays that cover most of the stage get the round's whole timeout. If that is too short as well, the round ends at its timeout, so the existing doubling applies.

| Option | Why not |
|---|---|
| Wait in the first round too | A stage with one faulty aggregator of most tiles would wait although a repetition with others is fast |
| Count every failed round as a timeout | That count also chooses the aggregators after a partition, and a longer timeout does not lengthen a replay's limit |

**Cost.** After a failed round, one replica that answers no replay can delay that step by one timeout, also as an auditor. An independent review saw 6.5 s instead of 0.9 with 3 to 12 scripted replicas, and no delay with 16.

**What remains.** The first late replay still suspends an honest aggregator for ten steps. The stall was seen once on real processes, and the fix is shown only with scripted members.

**Test.** `tests/coordinator/test_slow_replays.py`.
