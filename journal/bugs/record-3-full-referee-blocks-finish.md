# After a failover, a referee with a full disk blocked `admin finish`

**Found by** an independent test of the core.

**How it showed.** With `audit_deadline_s = 20` and a second, healthy referee, the finish still waited after 120 s, and `status` named no referee.

**Cause.** The [deadline](K38-finish-waits-without-end.md) ran only while the referee was disconnected. One that cannot follow the log stays connected, but never learns that it must confirm its verdicts.

**Fix.** `status` names every referee that has not confirmed its verdicts. The run finishes once that referee is repaired, or with `--force`.

**Withdrawn.** The first fix extended the deadline to such a referee. That deadline [could pay a convicted node](K38-finish-waits-without-end.md), and is gone.

**Cost.** The finish needs the operator.

**Test.** `test_finish_after_a_failover_names_a_referee_that_cannot_follow_the_log` in `tests/testbed/test_lifecycle_stalls.py`.
What remains is an expected failure in `tests/known_bugs/test_long_outages.py`.
