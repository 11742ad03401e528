# A step was saved between a verdict and its flag

**Found by** the design itself, which listed it as a limit, and shown on real processes by an independent test of flags.

**How it showed.** A step that was proposed after the verdict on a forged tile held that aggregator's tiles.

**Cause.** The leader kept a verdict that arrived after a cutoff until that step's commit, so that no round had to restart.

**Fix.** The leader logs a flag at once. A supervisor restarts its round only if it uses the node's work or a discarded optimizer state. The referee delays
saves from the verdict until the log has the flag, also for a verdict's second flag and after its own restart. It tells every coordinator, so that a new leader
knows too. The alternative that republished rounds was deleted, since it depended on the deferral.

**Cost.** A flag during a round repeats that round in the node's stage, and in the stages that used its values. Each cheater can cause that once. [An earlier
release](../scheduled-saves.md) that repeated every stage's round saved 17 steps in 566 s with 154 flags; the present cost at that size is not measured.

**Test.** `tests/testbed/test_save_after_verdict.py` and `tests/coordinator/test_flag_during_round.py`. `test_verdict_is_logged_before_a_prepared_step` replaces
two tests that asserted the deferral.
