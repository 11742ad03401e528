# An outage before the first gradient became the step interval

**Found by** seed 158 of the outcome search.

**How it showed.** After faults in step 1, the interval was 43 s instead of 2 s, and the run saved one more step in the next 120 s.

**Cause.** In the first three steps, the leader raises the interval at once to the first stage's `return_s`. Before a gradient has returned, that is the age of open or lost microbatches, here 33 s.
Other waits scale with the interval: submission margins reached 23 s, and one cutoff waited 38 s longer.

**Fix.** `return_s` raises the interval at once only if the step has work of the first stage. The seed's interval is then 10 s after step 1, and steps 4 and 5 take 4 s each.

**Failed attempt.** Replacing the interval by a much smaller measurement of step 2 gave 9 s, but the seed still failed. Margins and timeouts had already been derived from the 43 s.

**Cost.** If the first round trip exceeds the 20 intervals that the first cutoff waits for it, the interval follows it later. That was not measured.

**Tests.** Seed 158 in `tests/testbed/test_simulation.py`, and `test_outage_before_the_first_gradient_does_not_set_the_step_interval`.
