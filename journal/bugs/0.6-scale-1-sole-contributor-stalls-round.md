# One worker stopped all saves for a round's timeout (scale-1, the cause of K59)

**Found by** an independent test of wide stages.

**How it showed.** After a pause, the first round had one contributor, the very worker that had failed to contribute before. It waited for its timeout: 82 s for one worker of 1,320.

**Cause.** A deadline follows the pace of 60% of a round's contributors, which says nothing if those are few of the replicas. The same holds for any round that starts early, as after a rollback or an outage.

**Fix.** If a round's contributions are overdue, and at least as many other replicas have admissible updates by then, the supervisor starts it again with all of them. Nobody is penalized, and no update is lost.

**Options that were rejected.** A short timeout for rounds with few contributors needs a constant, and fails an honest worker on a slow link, whose updates are omitted after three failures. A new cutoff at the resumption covers only the pause.
The chosen rule never gives up on anyone: while nobody else has work, waiting costs nothing, and each restart at least doubles the contributors.

**Cost.** A slow but healthy round with few contributors can be restarted, which repeats their uploads.

**Test.** `tests/testbed/test_round_waits.py::test_leftover_updates_of_unreachable_workers_delay_no_save_after_a_pause`. Without the fix, the save takes 63 simulated seconds against a bound of 16.

**What remains.** If the faulty workers are over 40% of all replicas that have work, the round still waits for its timeout.
