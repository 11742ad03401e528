# A rollback to a step that was damaged at the referee stopped the run

**Found by** an independent test of durability.

**How it showed.** One bit of the referee's snapshot flipped. The rollback was accepted, and no step followed, although three workers had that snapshot.

**Cause.** Listings did not hash, and a file that failed its hash was still listed, so nothing fetched it again.

**Fix.** `admin rollback` and the leader ask for a hashed listing. A file that fails any check is no longer listed, and the referee replaces it from its previous segment,
the replicas or another referee. If none has it, the rollback is refused. A former owner deletes a stage only after both owners have hashed its steps.

**Cost.** A rollback first hashes its target; not measured at `20b`. `admin steps` still does not hash, so it lists a damaged step until something reads it.

**Test.** `test_rollback_replaces_a_damaged_snapshot_of_its_target` in `tests/testbed/test_referee_copies.py`, and `test_snapshot_that_failed_to_load_is_no_longer_listed`
in `tests/replication/test_damaged_files.py`.
