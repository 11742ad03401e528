# Without a referee, a worker gets no work after its partition has healed (open)

**Found by** an independent test of the fixes for rounds.

**How it showed.** The only referee was down, and one worker was cut from its stage for 45 s. It contributed nothing in the 20 to 26 steps after the heal. With a referee, it did after two.

**Cause.** A node that two auditors could not reach gets no work until that check passes. Only the referee repeats it, and after `max_staleness` + 3 steps no replica has its weights.

**Failed attempt.** The exclusion applied only while a referee was available. The test below then passed, but a node that answers no auditor got 30 of 30 updates saved instead of none (one supervisor, without screens).
Promise 4 ranks higher, and the waiting worker loses no earned credit. A probation, in which each new update must pass before it is saved, might serve both, and was not built.

**Test.** `test_worker_gets_work_after_its_partition_has_healed_during_a_referee_outage` in `tests/known_bugs/test_unserved_checks.py`, an expected failure.
