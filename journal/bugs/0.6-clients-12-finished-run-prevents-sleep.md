# After the run, each login prevented sleep for good

**Found by** an independent test of the clients (clients-12).

**How it showed.** With the lab shut down, the worker showed "connecting" and held the inhibitor.

**Cause.** Nothing recorded the finish, and the inhibitor was held around the whole worker.

**Fix.** A settled finish is recorded, and the login service then exits at once; `join` or `volunteer install` start anyway. `SleepGuard` holds the inhibitor only from a session until 15 minutes after it, and not while a paused worker has nothing open. The delay is there because an idle desktop sleeps the moment it may, so each failover would end a night's work.

**Cost.** Machines may sleep after an outage of 15 minutes.

**Tests.** `tests/volunteer/test_sleep_guard.py` and `test_suspended_volunteer_exits_at_the_end_of_the_run`.

**What remains.** A machine that was off at the finish keeps retrying a lab that is gone, without preventing sleep.
