# A worker that the referee could not dial was suspended

**Found by** an independent test of the fixes for rounds.

**How it showed.** In a stage with one account, where the referee does all screens, an honest worker was cut from the referee and the relay for 70 s. It was idle for most of that time, and was suspended for `serving_screens`.

**Cause.** Only checks fell back to the supervisor's connection. Every screen used the broken route, and made the worker a suspect again.

**Fix.** An unanswered screen of the referee switches the route of that subject's screens, for 256 steps or until the other route fails. Screens that were already running on the replaced route do not count against it.

**Cost.** A subject that ignores the referee makes its supervisor carry those screens, at most four at a time.

**Test.** `test_referee_without_a_route_to_a_subject_screens_it_through_its_supervisor` in `tests/testbed/test_audit_route_cases.py`.
