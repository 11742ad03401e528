# A suspended replica kept its stage from giving a spare one to a stage that could not save

**Found by** a review of changed tests. The test below had been given a patch that avoided the suspension.

**How it showed.** The only referee was down, the four replicas of one stage were cut from each other, and another stage lost its third host. One of the four was suspended, since two auditors could not reach it.
Nobody moved, and no step was saved in the 100 s after the partition had healed, in 8 of 8 simulations. Release 0.4.0 saved five steps within 10 s in all 8.

**Cause.** Placement ignored suspended replicas, although a round counts their copies. The first stage thus seemed to have only the three hosts that it needs.

**Fix.** A donor's suspended replicas count as its holders if the receiver lacks three hosts even with its own suspended ones. One working replica always stays.

**Cost.** If that replica is then flagged, the donor lacks a host. No step could be saved before the move either.

**Test.** `test_moved_worker_serves_the_steps_of_its_open_audits_until_they_are_closed` in `tests/testbed/test_simulated_faults.py`, in its original form, and
`test_suspended_replica_is_a_copy_of_its_stage_only_while_saves_are_stopped` in `tests/coordinator/test_placement.py`. It was not run on real processes.
