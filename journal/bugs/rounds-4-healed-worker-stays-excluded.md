# Without a referee, a worker got no work after its partition had healed (partly fixed)

**Found by** an independent test of the fixes for rounds.

**How it showed.** The only referee was down, and one worker was cut from its stage for 45 s. It contributed nothing in the 20 to 26 steps after the heal. With a referee, it did after two.

**Cause.** A node that two auditors could not reach gets no work until that check passes. Only the referee repeats it, and after `max_staleness` + 3 steps no replica has its weights.

**Fix.** Without a referee, such a node then works on probation. Each of its updates is checked, and it is excluded again until that passes. A new check that it leaves open ends the probation, so a node that answers no auditor submits one more update, which is not saved.

**Failed attempt.** The exclusion applied only while a referee was available. A node that answers no auditor then got 30 of 30 updates saved.

**What remains.** A node whose screen was unserved too stays a suspect until a referee returns. That includes the case above: in one rerun on real processes, six screens were unserved, and the worker had no work 24 steps after the heal. A probation would give a silent forger's gross values a second way into the weights, and the waiting worker loses no earned credit.

**Cost.** A node on probation idles during each check.

**Test.** `tests/verification/test_referee_outage.py`. What remains is in `tests/known_bugs/test_unserved_checks.py`.
