# v-restore-7: the restore of a finished lab of 0.6.0 always counts as lossy (open)

**Found by** an independent review of the restore's fixes, once on a real lab.

**How it showed.** A lab without a bucket had finished its run under 0.6.0, and ran the present release on its own directory. Its restore needed `--yes` and got a new run id. The changelog's upgrade step, to let the lab save a step first, cannot be followed there.

**Cause.** 0.6.0 did not mark its store, so the directory may be an old copy. `claim_store` marks such a store only after a new step, and a finished run saves none.

**Fix.** None was attempted. Marking every finished store would be wrong: payouts and decisions follow the finish, and a copy can lack them.

**Test.** `test_restore_of_a_finished_lab_of_an_earlier_release_is_lossless` in `tests/known_bugs/test_finished_lab_restore.py` is an expected failure. It calls `claim_store` with a stub of the coordinator, and then the real restore. Its control, a lab of the present release, passes.
