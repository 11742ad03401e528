# With slow disks, several steps were saved after a verdict

**Found by** an independent test of flags.

**How it showed.** With synced writes of 0.8 s and steps of 1 s, up to five steps were saved between a verdict and its flag.

**Cause.** A flag waited from each cutoff to its commit. Other entries took the short time between a commit and the next cutoff.

**Fix.** A flag [no longer waits](K8-step-after-verdict.md), and precedes every other proposal.

**Cost.** See that entry.

**Test.** `test_verdict_is_logged_before_a_prepared_step` in `tests/coordinator/test_supervisor.py`.
