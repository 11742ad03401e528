# An absent worker lost an update's credit before the deadline

**Found by** an independent test of the core.

**How it showed.** A worker crashed with a sampled pass open, and `admin update` then lengthened the steps. 6 credits were void after at most 137 s, with `audit_deadline_s = 300`.

**Cause.** The age of a routine check was its number of steps times the current interval. That also included outages of the referee.

**Fix.** Its age is only the time that supervisors have counted. The log has that time in a `CheckProgress` without a state, which leaves the check routine.
A supervisor logs it when it has grown by 1/16 of the deadline, or by half of the supervisor's own uptime if that is less, but not for less than a step interval.

**Failed attempts.** With the counted time only in memory, each restart of the lab restarted the deadline, which an existing test forbids.
Adding the minimum interval for each step under earlier supervisors counted a referee's outage again after a failover, and also a raised `step_interval_s`.

**Cost.** About 16 events for a check whose subject never returns, and a few for each failover. They are part of the stage records while steps are saved.
A failover extends the deadline by the unlogged time. In a log without these events, the deadline of an open routine check restarts once.

**Test.** `tests/verification/test_sampled_pass_deadline.py`.
