# An overloaded run saves few steps, and refills a stage late

**Found by** a run of 10,008 workers, and an independent run of 1,008 on one machine.

**How it showed.** Stage 9 was not refilled within the run after it lost a third of its replicas.

**Cause.** A mover drains for two or three steps, and [the registrations](overload-2-registration-storm.md) nearly stopped the steps.

**Fix.** Partly fixed, by that change. In one run of `scenarios/scale/overload_1000.toml`, no round failed, and stage 9 got 8 replicas 90 s, or three steps, after the last of its 14 losses.
The workers had about 17 of the 32 cores. A round trip took 26 to 45 s, and each step waited for it, so 8 steps were saved where the test expects 10.
Earlier cutoffs [make hops stale](K58-queueing-lengthens-steps.md). The run of 10,008 workers was not repeated.

**Test.** `tests/known_bugs/test_networks_and_overload.py` expects only the step count to fail.
