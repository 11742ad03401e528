# K24: a drain during a pause loses the hops that missed its last step (open)

**Found by** [an independent test of earlier leads](leads-10-drain-during-a-pause.md), whose fix left this case.

**Cause.** A hop is saved only with its worker's contribution, and no round runs between the last step of a pause and the resumption.

These options were compared by reading. None was built.

| Option | Why not |
|---|---|
| One more step when a draining worker has admitted updates | One worker could decide a stage's whole step, also during a pause for divergence. `test_drain_during_a_pause_counts_the_hops_that_no_step_has_saved` and the tests of `volunteer drain` require that no such step is saved |
| The worker leaves its contribution with a peer or the lab | A contribution is signed for one round, and its sketch for a later seed. The check of that contribution needs the absent worker, so its whole escrow could be held for a few hops |
| Pay the admitted hops without saving them | Their batches are leased again, so they would be paid twice |
| A new process submits the stored updates again | It would cover a reboot before the resumption, but not a worker that stays away, as in the test |

**Test.** `test_drain_during_a_pause_loses_no_hop`, an expected failure.
