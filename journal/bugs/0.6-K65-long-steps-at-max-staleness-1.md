# At `max_staleness = 1`, steps exceed three round trips (K65, open)

**Found by** the continuous integration; [damage-8](damage-8-screens-delay-every-cutoff.md) and [K58](K58-queueing-lengthens-steps.md) have the causes and three failed fixes.

**How it shows.** The expected failure had begun to pass, as did 36 other seeds with that setting. It only waited until any three consecutive steps met the bound.
In three of six draws of its scenario, the median step took about 8 s against the bound of 6 s, long after the faults had ended (simulated).

**Fix.** None was tried this time. The test now also bounds the median step of those six draws, so it shows the bug again.

**Test.** `test_step_takes_at_most_three_round_trips_at_max_staleness_1` in `tests/known_bugs/test_step_duration.py`.
