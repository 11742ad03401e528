# A restored lab's divergence alert named a step that the lab lacked

**Found by** an independent test, as a lead from reading.

**How it showed.** In a test of `admin restore`, the alert named step 2 as the target of a rollback, but the new referee had only the steps from 5 on.

**Cause.** A restore keeps the best loss as the reference of a divergence, but copies the weights of one step.

**Fix.** For a loss from before the restore, the alert names the restored lab's first step, and the referees retain that step in its place.

**Cost.** None.

**Test.** `test_divergence_alert_of_a_restored_lab_names_a_step_that_its_referees_retain` in `tests/ledger/test_restored_weights.py`.
