# A partition among workers stops training for minutes

**Found by** the developers, with `python -m benchmarks.partitions`.

**How it showed.** Of 24 simulated partitions, two had no steady training for 231 s and for over 400 s.

**Cause.** Nobody knew the sides. Each stage chose one alone from its missing tiles, the first stage tried the other after 24 step intervals, and placement moved replicas of either side.

**Fix.** While training stalls, workers probe their peers, and all supervisors derive [one side](../../docs/design/faults.md#partitions) from the results. Wiring, rounds and placement omit the other replicas.
The slowest of the 24 cases now recovers in 50 s. So do 12 of 12 with a stage that has three hosts on neither side, within 68 s. A download also begins with the source that has answered, since unreachable ones occupied all its slots for 60 s.

On real processes, with 11 of a stage's 14 replicas cut off, the other three saved again after a gap of 50 s, and the 11 returned 5 s after the partition had healed. The next cutoff then came 29 s late, for a cause that was not established.

**Failed.** Shorter timers alone left two of the 24 cases without recovery in 400 s, and moves without knowledge of the sides left three of 12. [Some of those rules remain](../partition-rules.md), for faults that a probe does not show.

The first version [selected a paused side](replay-1-survey-selects-a-paused-side.md).
An independent test also found that one worker in each stage that reaches both sides [can merge the groups](replay-4-bridged-partition-slows-steps.md).

**Cost.** 32 probes by each worker in each survey. A side of three among 13 to 23 replicas needs several surveys and a download from the referee: saves paused for up to 71 s. Larger stages were not measured.
A complete side is preferred to a much larger one that lacks a stage. During a stall, a node whose dials exceed `heartbeat_timeout_s` can be isolated until a later survey.

**Test.** `tests/coordinator/test_sides.py`, `tests/testbed/test_partition_sides.py` and `tests/testbed/test_split_stage.py`.
What remains is an expected failure in `tests/known_bugs/test_long_outages.py`.
