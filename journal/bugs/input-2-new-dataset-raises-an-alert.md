# Adding a dataset raises a false `heldout` alert

**Found by** an independent test of the clients and connectors.

**How it showed.** After `admin update`, `status` said that an intact dataset had no held-out loss.

**Cause.** The alert waits for an evaluation after `baseline_step`, which a new mix does not move.

**Fix.** Open. Recording the step of the mix's change is untried.

**Test.** None.

**In 0.6.0.** Fixed: the alert waits for an evaluation after `RunState.mix_step`; tested in `tests/dashboard/test_dashboard.py`.
