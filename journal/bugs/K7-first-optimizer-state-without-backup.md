# A tile's first optimizer state had no backup at its commit

**Found by** a run of `scale_model_churn.toml`.

**How it showed.** An aggregator failed in the step after a start or a flag, and its tiles restarted from zero.

**Cause.** Backups follow the round, and a first state has no earlier backup to fall back on.

**Fix.** A round is prepared only once each first state is reported by its backup holder. The wait is bounded by twice the transfer time at the median uplink, and by one
step interval, so a replica that withholds or refuses a backup delays one save.

**What remains.** A first state is still reset if its aggregator or its backup holder fails within that round, and any state if all of its two or three holders fail
within a step or two. No number of copies on volunteers' machines excludes that. A copy at the referee would add 1.5 bytes a parameter, 30 GB at `20b`, to every step.

**Cost.** The first save after a start or a flag waits for that transfer: about 3 s with 167 replicas of `20b` and 30 s with eight (arithmetic).

**Test.** `tests/coordinator/test_first_state_backups.py`.
