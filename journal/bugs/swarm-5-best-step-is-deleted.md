# The best step was deleted after 256 evaluations without improvement

**Found by** an independent test of the core.

**How it showed.** A small corpus overfitted. At step 400, the run's best step (loss 0.693) and the best of the latest 256 (0.780) were both deleted. The best retained one had 0.980.

**Cause.** Only the minimum of a sliding window was retained. When it left the window, the next minimum had long been deleted.

**Fix.** The referees retain the best step since the latest rollback, accepted divergence or change of the mix, and the best of the current and of the previous block of 256 evaluations.
Each is known while its step is new. The best recent step is thus the best of the latest 257 to 512 evaluations, and no worse than any of the latest 256. A divergence names that step.

**Rejected.** Retaining the minimum of exactly 256. In a slow rise every step becomes that minimum, which takes 20 TB at `20b` if each needs a snapshot.

**Cost.** Up to two more retained steps.

**Test.** `tests/referee/test_best_step.py`.
