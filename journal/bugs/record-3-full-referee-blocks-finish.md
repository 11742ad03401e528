# After a failover, a referee with a full disk blocked `admin finish`

**Found by** an independent test of the core.

**How it showed.** With `audit_deadline_s = 20` and a second, healthy referee, the finish still waited after 120 s, and `status` named no referee.

**Cause.** The [deadline](K38-finish-waits-without-end.md) ran only while the referee was disconnected. One that cannot follow the log stays connected, but never learns that it must confirm its verdicts.

**Fix.** The deadline runs while the referee gives no status, which it refuses when its log is not current. The same case now finishes in 27 s.

**Cost.** The leader polls the awaited referees at the end of a run.

**Test.** `test_finish_ends_after_a_failover_although_one_referee_cannot_follow_the_log` in `tests/testbed/test_lifecycle_stalls.py`.
