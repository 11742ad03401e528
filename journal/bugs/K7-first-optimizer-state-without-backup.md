# A tile's first optimizer state has no backup at its commit (open)

**Found by** a run of `scale_model_churn.toml`.

**How it shows.** An aggregator fails in the step after a start or a flag, and its tiles restart from zero. Weights and credit are not affected.

**Cause.** Backups follow the round, and a first state has no earlier backup to fall back on.

**Failed attempt.** A round was prepared only once each first state had been reported by its backup holder, for at most twice the transfer time at the median uplink,
and one step interval. With scripted replicas, that prevented the reset. In the `20b` emulation of `tests/testbed/test_simulated_cutoff.py`, step 1 was saved at 20.1 s instead of
11.7 s, and steps 3 and 4 had one local update instead of two. One of its stages ran into the bound, so that wait protected nothing. The same wait would follow every flag, so each
cheater would double a step and make honest hops stale, to protect one step's momentum. The change was reverted.

No number of copies on volunteers' machines excludes a reset. A copy at the referee would add 1.5 bytes a parameter, 30 GB at `20b`, to each such step.

**Test.** `test_first_optimizer_state_survives_a_crash_of_its_aggregator_at_the_commit` in `tests/known_bugs/test_copies.py`, an expected failure.
