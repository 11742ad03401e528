# Raising `retained_steps` made a later flag's evidence unusable (store-4)

**Found by** an independent test of the store.

**How it showed.** `admin evidence` said "the store does not retain step 6", so nobody could verify the flag.

**Cause.** The referee inferred from the current `retained_steps` that the store had the step, although it had just downloaded it from the subject.

**Fix.** It also stores the weights with the evidence unless the log retains the step and the store's files rebuild it.

**Cost.** One listing for each step that a flag names.

**Test.** `test_evidence_includes_the_weights_of_a_recent_step_that_the_store_lacks` in `tests/testbed/test_stored_evidence.py`.
