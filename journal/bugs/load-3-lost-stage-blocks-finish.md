# `admin finish` waits without end if one stage has lost all its workers with an audit open (open)

**Found by** an independent test under load.

**How it shows.** The three workers of one stage were killed with an audit open. The finish still waited after 240 s, with 8 of 11 workers connected.

**Cause.** Most of the swarm shows that the lab is reachable only if the stage has a worker too. The message now says so.

**Failed attempt.** Most of the swarm sufficed, and that finish ended. A second independent test then cut the lab's route to one stage for 110 s, and running honest workers lost 124 credits.
The lab observes the same silence in both cases, so [no timeout is right](K38-finish-waits-without-end.md). The change was undone, and `--force` ends the wait.

**Test.** `test_finish_voids_no_credit_while_the_lab_has_no_route_to_one_stage` in `tests/testbed/test_last_update_cases.py`, and an expected failure in `tests/known_bugs/test_stalls.py`.
