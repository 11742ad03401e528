# A finish voided the credit of an unreachable stage

**Found by** an independent test of the attempted fix of load-3, which caused it.

**How it showed.** The lab had no route to one stage for 110 s, and two running honest workers lost 124 credits.

**Cause.** That attempt let a stage's deadlines run although none of its workers was connected.

**Fix.** The attempt was undone.

**Cost.** [load-3](load-3-lost-stage-blocks-finish.md) is open again.

**Test.** `test_finish_voids_no_credit_while_the_lab_has_no_route_to_one_stage` in `tests/testbed/test_last_update_cases.py`.
