# A partition among workers stops training for minutes

**Found by** the developers, with `python -m benchmarks.partitions`.

**How it showed.** Of 24 simulated partitions, two had no steady training for 231 s and for over 400 s.

**Cause.** Each stage chooses its side alone, and the first stage tries the other one after 24 step intervals. The failed rounds of the partition inflated that interval.

**Fix.** Partly fixed. The wait counts the interval of the last step with work in every stage. Two of the 24 cases recovered sooner (231 to 116 s, and 135 to 116 s), and none later.
Seed 18 still does not recover in 400 s: its first stage keeps the larger side, on which the second stage has two hosts. A choice of sides by the leader was not built.
Nor does a replica move to a stage that has three hosts on neither side.

**Cost.** None measured.

**Test.** `tests/coordinator/test_partition_timeout.py`. The open part is in `tests/known_bugs/test_stalls.py`.
