# `admin finish` waited without end if one stage had lost all its workers

**Found by** an independent test under load.

**How it showed.** The three workers of one stage were killed with an audit open. The finish still waited after 240 s, with 8 of 11 workers connected.

**Cause.** Most of the swarm showed that the lab was reachable only if the stage had a worker too.

**Fix.** Most of the swarm suffices. Workers that miss only their supervisor still serve their checks after reaching another coordinator, and their stage moves.

**Cost.** Such a stage's open audits become `unverified` at the settlement's deadline, as those of any absent worker do.

**Test.** `test_finish_ends_although_one_of_three_stages_has_lost_all_its_workers` and the next test in `tests/testbed/test_last_update_cases.py`.
