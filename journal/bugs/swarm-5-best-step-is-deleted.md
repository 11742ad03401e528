# The best step was deleted after 256 evaluations without improvement (partly open)

**Found by** an independent test of the core.

**How it showed.** A small corpus overfitted. At step 400, the run's best step (loss 0.693) and the best of the latest 256 (0.780) were both deleted. The best retained one had 0.980.

**Cause.** Only the minimum of a sliding window was retained. When it left the window, the next minimum had long been deleted.

**Fix.** The step with the lowest loss since the latest rollback, accepted divergence or change of the mix is retained too, and the thinned series of losses keeps its point.
The best of the latest 256 can still be deleted, but only while a better step is retained. Retaining every step that could become that minimum was rejected: a slow rise makes it 256 steps, 20 TB at `20b` if each needs a snapshot.

**Cost.** One more retained step, only while the best one is over 256 evaluations old.

**Test.** `tests/referee/test_best_step.py`, and the expected failure `test_best_recent_step_was_never_released`.
