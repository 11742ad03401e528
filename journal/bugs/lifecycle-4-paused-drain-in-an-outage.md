# A drain during a pause loses its hops if the lab is down

**Found by** an independent test of [the fix of leads-10](leads-10-drain-during-a-pause.md).

**How it shows.** The lab stopped for 65 s while two drains waited for the run to resume. They ended with 12 and 10 unpaid hops, and said so.

**Cause.** The drain's timeout stops only while the worker has a session.

**Not fixed.** Waiting without a session was not built. The worker cannot tell maintenance from a lab that has stopped for good, so `drain` and `uninstall` could then never end.

**Test.** `tests/known_bugs/test_paused_drain.py`.
