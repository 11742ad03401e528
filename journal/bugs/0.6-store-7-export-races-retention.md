# An export failed when retention deleted a spare snapshot meanwhile (store-7)

**Found by** an independent test of the store.

**How it showed.** `export` said "the store does not retain step 4" of a retained step, and a repetition succeeded.

**Cause.** `load_step` selected its base once, and took the loss of that file for the loss of the step.

**Fix.** That of [store-10](0.6-store-10-half-snapshot-breaks-steps.md). It also covers `admin evidence`, `evaluate` and the referees.

**Cost.** One more listing after each such loss.

**Test.** `test_previous_snapshot_replaces_one_that_proves_unreadable` in `tests/replication/test_stored_steps.py`.
