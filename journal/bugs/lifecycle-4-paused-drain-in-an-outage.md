# A drain during a pause lost its hops if the lab was down

**Found by** an independent test of [the fix of leads-10](leads-10-drain-during-a-pause.md).

**How it showed.** The lab stopped for 65 s while two drains waited for the run to resume. They ended with 12 and 10 unpaid hops, and said so.

**Cause.** The drain's timeout stopped only while the worker had a session.

**Fix.** A pause now saves those hops. If it could not, `volunteer drain` also waits without a session, for up to `audit_deadline_s`, and says why.

**Cost.** If the lab never returns from such a pause, `drain` and `uninstall` last that long, unless the volunteer interrupts the worker.

**Test.** `test_drain_command_during_a_pause_outlasts_an_outage_of_the_lab` in `tests/testbed/test_drain_cases.py`.
