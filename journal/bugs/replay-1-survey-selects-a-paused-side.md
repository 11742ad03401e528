# The survey selected a side that could not train

**Found by** an independent test of the fix of K39, which caused it.

**How it showed.** In a partition of six and seven workers without a relay, the larger side's replicas of one stage were all paused. The six working replicas were isolated, and no step was saved in 111 and 138 s of observation (two of three runs).

**Cause.** `_find_best_chain` counted each replica of a group, whatever its condition.

**Fix.** A side ranks last if its replicas of one stage are all paused.

**Cost.** Not measured.

**Test.** `test_side_whose_replicas_of_one_stage_are_all_paused_is_not_preferred` in `tests/coordinator/test_sides.py`.
