# A current dashboard was a step behind `status`

**Found by** an independent check of recorded requests.

**How it showed.** On overloaded cores, `is_current` was true for 4.5 s although a command had already reported the next step.

**Cause.** The dashboard trusted a state that was read within 4 s, and cached it for 0.5 s more.

**Fix.** It reads the log for each request, as commands do, and a new entry invalidates its cache. If the read takes over 3 s, the status is not current.

**Cost.** At most one more concurrent read of the log. Without a quorum, an answer takes up to 3 s.

**Test.** `tests/operations/test_status_freshness.py`.
