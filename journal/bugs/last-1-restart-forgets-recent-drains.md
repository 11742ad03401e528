# After a restart, recent drains can block a finish

**Found by** an independent test of the fix of load-6, which caused it.

**How it showed.** Five of 12 workers drained, the coordinators restarted, and one more worker crashed with an open audit. `admin finish` still waited after 190 s.

**Cause.** While steps are saved, only the supervisor's memory has the departures. A new one takes them for an outage for 16 steps.

**Fix.** Not fixed. Logging them in the stage record was not tried. The fix of load-6 stays, since void pay is worse than a wait that `--force` ends.

**Cost.** None.

**Test.** `tests/known_bugs/test_forgotten_drains.py`, an expected failure.
