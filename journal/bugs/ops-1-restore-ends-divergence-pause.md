# A restore ended a pause for divergence after a new mix

**Found by** an independent test of the operator's tools.

**How it showed.** The mix was changed during the pause. A restored lab then trained on from the diverged weights.

**Cause.** The new mix moved the baseline to the diverged step, which the restore took for the best one.

**Fix.** No change of the mix moves the baseline during such a pause, not even a stored one. The step that the alert names stays retained too.

**Cost.** None.

**Test.** `test_pause_for_divergence_continues_after_a_new_mix` in `tests/ledger/test_restored_weights.py`.
