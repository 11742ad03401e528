# After an outage, the last step of a pause omitted a worker that was still backing off (pause-1)

**Found by** a simulated test of pauses, after the fix of pay-4 had shifted its timing.

**How it showed.** The only coordinator was down for 30 s during a pause. One worker registered 8 s after its return, 1.1 s after the last round had started, and kept three unsaved hops throughout the pause.

**Cause.** A new supervisor waited `heartbeat_timeout_s` and one step interval for its members, 6 s in that test. The backoff of a worker reaches 8 s with its jitter. The test had passed by its seed.

**Fix.** The wait covers the longest backoff. A first attempt lengthened the wait of a supervisor that has no member at all, which ends with the first registration and so changed nothing.

**Cost.** With a step interval under 8 s, the last step of a pause follows a failover by up to that much later.

**Test.** `tests/testbed/test_drain_cases.py::test_last_step_of_a_pause_waits_for_a_worker_with_the_longest_backoff`. The test that found it depends on the jitter, and lost the case again with the next change of timing.
