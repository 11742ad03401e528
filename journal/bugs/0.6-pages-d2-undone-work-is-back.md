# A flag said that a rollback had undone work that was in the weights again (pages-d2)

**Found by** an independent test of the dashboard.

**How it showed.** After a rollback to step 0 and a second one to a step of the first history, the flag still said "A rollback has undone its work."

**Cause.** It accepted any rollback since the flag.

**Fix.** It tests whether an ancestor of the current step, from `runlog/ancestry.py`, can contain the work of the node.

**Test.** `tests/dashboard/test_figures_after_rollbacks.py::test_flag_advises_a_rollback_again_once_its_steps_are_back_in_the_weights`.
