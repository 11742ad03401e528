# Rule 3's loss bound was exceeded in one run (not reproduced)

**Found by** a real run of `long_run_cheaters.toml` near 7b484fc. After 988 steps it ended 0.028 nats above its control, against a bound of 0.02. The gap was 0.04 before
the cheaters began, so that run does not separate them from the noise between two runs.

**Attempt.** The simulator ran the scenario's two strategies, `equivocated_gradient` and `withheld_contribution`, among 40 workers in four stages, each against a control
without them. It used the minimal model, real text and about 100 steps. Seeds 1 to 4 ended 0.004, -0.011, -0.006 and 0.003 nats above their controls, with 99% to 100% of the goodput.

The real scenario, with `tiny` and 1,000 steps, was not repeated. There is no test, since nothing shows the bug. Every 64th seed of the simulator checks the bound.
