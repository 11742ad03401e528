# A new `heldout_token_count` kept the old divergence baseline

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** In a unit test, the run paused because the new sample's loss was 1 nat higher. A new mix during a pause for divergence also released the step that the alert named for the rollback.

**Cause.** Only a new mix moved the baseline, and the referees retained no best step from before the baseline.

**Fix.** A new `heldout_token_count` starts a baseline at the next step, since an evaluation of a saved step may be running. At either change, one former best step stays retained.

**Cost.** One more retained step. A rise that ends before the first loss on the new sample causes no pause.

**Test.** `test_new_*` in `tests/referee/test_best_step.py`.
