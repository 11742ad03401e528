# An absent worker lost an update's credit before the deadline

**Found by** an independent test of the core.

**How it showed.** A worker crashed with a sampled pass open, and `admin update` then lengthened the steps. 6 credits were void after at most 137 s, with `audit_deadline_s = 300`.

**Cause.** The age of a routine check was its number of steps times the current interval. That also included outages of the referee.

**Fix.** Its age is the time that this supervisor has counted, plus the minimum interval for each step under earlier supervisors.

**Failed attempt.** With only the counted time, each restart of the lab restarted the deadline, which an existing test forbids.

**What remains.** Steps during a referee's outage still count if a failover follows, because the log has no progress of a routine check.

**Cost.** If steps are longer than their minimum, a failover extends that deadline.

**Test.** `tests/verification/test_sampled_pass_deadline.py`. What remains is in `tests/known_bugs/test_honest_pay.py`.
