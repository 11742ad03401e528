# A rollback stalled if the workers reached only a referee that could not supply it

**Found by** an independent test of the core.

**How it showed.** One referee was cut off from the coordinators, and the other from the workers. A rollback was accepted, and nothing was saved for 150 s.

**Cause.** A replica [asked its supervisor](K41-rollback-without-route-to-referee.md) only while it had no connection to any referee.

**Fix.** After any failed download, the supervisor is a source wherever the referees are. It forwards only to those that answer it, if any does. On real processes, the same rollback took 12 s.

**Cost.** A supervisor can carry part of a download whose first attempt failed for another reason. Not measured.

**Test.** `test_rollback_is_saved_although_the_workers_reach_only_a_referee_without_the_log` in `tests/testbed/test_weights_proxy.py`.
