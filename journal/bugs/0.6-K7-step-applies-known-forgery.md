# K7: a step applied work that the lab knew to be false

**Found by** the project's own simulations of 0.6.0, which documented it as a limit (promise W6). The review of the release made it a bug.

**How it showed.** `check` warned that a step "had repeated its rounds when nodes were convicted, so it can contain their work". That was 14 of 23 steps in three simulated runs with steady flags.

**Cause.** To keep cheaters from delaying saves, flags repeated a step's rounds only once, and further verdicts were logged after the commit. Its twin: a ready step did not wait for a verdict that was announced after it became ready.

**Fix.** Every verdict is a flag at once and repeats the rounds that use its node, and a step waits for every announced verdict. A conviction that 0.6.0 has logged becomes a flag before the next step.
New steps have `excludes_convicted_nodes`, and `check` reports such a step with late flags as a violation. Steps of 0.6.0 keep their warning. [The decision](../flags-before-steps.md) has the options, and the attempt that gained nothing.

**Cost.** Simulated against 0.6.0: at 15 flags an hour, 40 steps instead of 41, the same goodput, and 3.1% of the honest hops unpaid instead of 1.8%. With a flag every 3 s, half of the steps and of the goodput. `StepSaved` has a new field.

**Tests.** `test_further_verdicts_precede_the_repeated_step` and `test_second_repetition_also_reuses_the_contributions` in `tests/testbed/test_late_flags.py`, two in `tests/coordinator/test_flag_during_round.py`,
`test_ready_step_waits_for_every_announced_verdict`, and `test_order_of_flags_and_steps`. They replace the tests that required a verdict to follow the step.

**What remains.** Cheaters that are caught one after another delay a save, by one repetition for each node that they lose.
