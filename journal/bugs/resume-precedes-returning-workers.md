# A run that resumed after an outage did not wait for its workers

**Found by** the developers, when a change of timing failed a test of drains.

**How it showed.** The lab was unreachable during a pause. After both had ended, a draining worker registered 0.3 s after the cutoff, and one of its hops became stale.

**Cause.** The overdue cutoff came as soon as three hosts were back.

**Fix.** A cutoff comes at least `heartbeat_timeout_s` after a paused stage last had no members.

**What remains.** After an outage without a pause, the round still starts with the first three hosts.

**Test.** `test_drain_command_during_a_pause_outlasts_an_outage_of_the_lab` in `tests/testbed/test_drain_cases.py`.
