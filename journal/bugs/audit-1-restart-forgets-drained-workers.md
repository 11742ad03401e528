# After drains and a restart, a finish did not end

**Found by** an independent test of the fix of route-1, which caused it.

**How it showed.** Half of the workers drained during a pause, and the coordinators restarted. `admin finish` still waited after 130 s, with no check open.

**Cause.** Only the supervisor's memory knew who had left, and a paused run saves no step that lowers the expected count.

**Fix.** While no step is saved, the log records the departures in `AuditsRecorded.departed_ids`.

**Cost.** Further log entries during a pause; not measured.

**Test.** `test_finish_without_workers_waits_for_the_operator_unless_they_have_left` in `tests/testbed/test_last_update_cases.py`.
