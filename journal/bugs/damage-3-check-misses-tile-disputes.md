# `check` saw no dispute that a tile's replay had opened

**Found by** the review of the checker's limits.

**How it showed.** Only in the code: a run could have finished without a verdict on such a dispute, and passed `check`.

**Cause.** The checker reads disputes from the event `audit_verdict`, which the replays of a round do not emit.

**Fix.** The supervisor emits `tile_disputed`, and the checker follows it.

**Cost.** One event for each dispute.

**Test.** `test_dispute_that_is_forgotten_at_the_end_of_the_run` in `tests/testbed/test_checker_boundary.py`, and `test_tile_without_a_passed_replay_is_not_saved_and_gets_a_check` in `tests/coordinator/test_tile_replays.py`.
