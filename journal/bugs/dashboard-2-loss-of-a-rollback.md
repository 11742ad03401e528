# dashboard-2: the training loss of a rollback's step was that of the abandoned weights

**Found by.** An independent test of the dashboard in a browser.

**How it showed.** A rollback from step 113 to step 9 showed "Training loss 1.400 at step 114" instead of about 2.6.

**Cause.** The leader logs the last stage's moving average with every step, although a rollback's step has no
microbatch, and the average continued afterwards.

**Fix.** The series omits the steps of rollbacks, also in stored logs, and the supervisor restarts its averages at such
a step.

**Cost.** None.

**Test.** `tests/dashboard/test_figures_after_events.py`: `test_step_of_a_rollback_has_no_training_loss`.
