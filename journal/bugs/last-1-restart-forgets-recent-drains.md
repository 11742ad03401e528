# After a restart, recent drains blocked a finish

**Found by** an independent test of the fix of load-6, which caused it.

**How it showed.** Five of 12 workers drained, the coordinators restarted, and one more worker crashed with an open audit. `admin finish` still waited after 190 s.

**Cause.** While steps were saved, only the supervisor's memory had the departures. A new one took them for an outage for 16 steps.

**Fix.** The supervisor logs its recent departures with their steps whenever they change (`AuditsRecorded.departure_steps`), and its successor starts from them.
A worker that registers again is removed, so it cannot hide a later outage. The stage record would be too late, since a drain ends just after a save.

With 14 real workers, seven drains, a restart and one crash, the finish ended after 86 s, with a deadline of 80 s. Without the fix, it still waited after 160 s.

**What remains.** A crash loses the changes of the last second, or of 1/32 of a step if that is longer.
If half of the workers drain after the last saved step, as during a pause, an absent worker's open audit still holds a finish until `--force`.
Counting them as reached was rejected: an earlier drain does not show that the lab is reachable now, so an outage could void the credit of the others.

**Cost.** One log entry for a departure or a return, at most one a second for each stage. The state has a new field, so the first start replays the log instead of reading its snapshot.

**Test.** The tests of a restart in `tests/testbed/test_outage_before_finish.py`. What remains is in `tests/known_bugs/test_stalls.py`.
