# A suspended worker did not exit at the end of the run

**Found by** an independent test of the clients.

**How it showed.** After `admin finish`, it kept showing pending credit and the date on which work would resume.

**Cause.** Only a session reports the end, and a suspended worker without audits has none.

**Fix.** It requests the run's offer at intervals that grow to 15 minutes, and opens a session once that is refused. A worker that has used its whole traffic cap sends no such request.

**Cost.** Each request counts as 10 kB of traffic, so about 1 MB a day. A worker still waits if the lab has stopped before its next request.

**Test.** `test_suspended_volunteer_exits_at_the_end_of_the_run` in `tests/cli/test_volunteer_journey.py`, on real processes.
