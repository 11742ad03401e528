# After an outage, the last step of a pause omitted a worker that was still backing off (pause-1)

**Found by** a simulated test of pauses, after the fix of pay-4 had shifted its timing.

**How it showed.** The only coordinator was down for 30 s during a pause. One worker registered 8 s after its return, 1.1 s after the last round had started, and kept three unsaved hops throughout the pause.

**Cause.** A supervisor without members waited `heartbeat_timeout_s` for them, 4 s by default. The backoff of a worker reaches 8 s with its jitter. The test had passed by its seed.

**Fix.** The wait covers the longest backoff too.

**Cost.** If a stage loses all of its sessions during a pause or a rollback, its next round starts 8 s later.

**Test.** `tests/testbed/test_drain_cases.py::test_step_in_progress_at_a_pause_is_saved_after_a_failover[1]`, unchanged, fails without the fix.
