# leads-1: the remedy for a lab on old disks paid twice

**Found by** an independent test of the leads of other reports.

**How it showed.** A coordinator on an old disk image exited on a worker's receipt, and advised a backup and a restore. That restore reported every entry, and the next payout paid 221 credits again.

**Cause.** The coordinator had the proof, but left it only in its output, whose advice lacked `--outdated`.

**Fix.** The coordinator puts the position that the store lacks under `missing/`, for a receipt, its own archive, the ordered log and a referee's archive. A restore doubts a store that still lacks such a position.

**Tried first.** A plain flag in the store. With three coordinators, an absent one can still bring the entry, and the flag would have outlived that. A position heals by itself.

**Cost.** A referee that once starts with another run's archive makes the next restore of that lab lossy.

**Test.** `test_proof_that_the_store_is_old_is_kept_in_the_store` in `tests/coordinator/test_replicated_log.py`, and `test_entry_that_a_coordinator_has_missed_makes_the_store_old_even_after_a_backup` in `tests/cli/test_restore_proof.py`.
