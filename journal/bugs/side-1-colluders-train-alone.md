# Colluders that trained alone audited each other, and could save any weights (partly fixed)

**Found by** the author of the link survey, as one of its costs.

**How it showed.** In a simulated partition, three of a stage's seven replicas were the only side that could train. They added 1 to every weight, and three steps were saved with that root.

**Cause.** Isolated replicas neither vote nor audit. The referee stored each update before its commit, but applied it only afterwards.

**Fix.** While most replicas of a stage are isolated or paused, the referee gets the checks, and a peer only after it has failed. If fewer than half have chosen a weights root, the referee computes it before the commit.
It rejects the round if the root differs, or if the update does not arrive, since colluders could otherwise let its timeout pass. It downloads through the supervisor, so no broken link causes a rejection.

**What remains.** Without a referee that holds the previous step, promise 5 makes three hosts save, and nobody else can compute the root. Colluders that are most of a stage, such as three of four, also choose it.
Applying the rule to every step was not tried: all updates would cross the supervisors, and a referee with a slow downlink would stop every save.

**Cost.** A minority's step waits for one hash of the stage at the referee. A slow download [lengthens the timeout](minority-timeout-rejects-every-round.md).

**Test.** `tests/testbed/test_minority_roots.py`, and `test_minority_that_works_alone_audits_itself_only_if_the_referee_cannot` in `tests/verification/test_checks.py`.
`test_three_colluders_cannot_save_other_weights` in `tests/known_bugs/test_sampling_limits.py` is an expected failure.
