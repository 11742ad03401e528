# A partition among workers stops training for minutes

**Found by** the developers, with `python -m benchmarks.partitions`.

**How it showed.** Of 24 simulated partitions, two had no steady training for 231 s and for over 400 s.

**Cause.** Each stage chooses its side alone, and the first stage tries the other one after 24 step intervals. The failed rounds of the partition inflated that interval.

**Fix.** Partly fixed. The wait counts the interval of the last step with work in every stage. Two of the 24 cases recovered sooner (231 to 116 s, and 135 to 116 s), and none later.
Seed 18 still does not recover in 400 s: its first stage keeps the larger side, on which the second stage has two hosts. A choice of sides by the leader was not built.

A stage with three hosts on neither side saved nothing, since its roster looked complete. Now a stage that prepares no work for 8 intervals after a failed round counts as one host short,
and gets a replica of another stage; that repeats until it saves. In 12 simulated partitions of that kind, 9 trained steadily again after 69 to 251 s, against none before. Three did not within 400 s.
The leader does not know the sides, so a mover can be on the wrong one. With rebalancing on, the 24 cases above had the same recovery times with and without this rule.

**Failed.** A wait of 24 intervals left the test's stage without a save for over 100 s.

**Cost.** A stage whose rounds fail for another reason also gets replicas, and each loses its unsaved hops.

**Test.** `tests/coordinator/test_partition_timeout.py` and `tests/testbed/test_split_stage.py`. The open part is in `tests/known_bugs/test_stalls.py`.
