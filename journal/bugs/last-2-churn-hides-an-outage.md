# Earlier churn hid the loss of most workers

**Found by** an independent test of the fix of load-6.

**How it showed.** Two of 14 workers were replaced, and the lab then lost its route to eight. A finish voided 655 credits of five running honest workers.

**Cause.** Every recent departure counted as a reached worker, also against a step that had only its replacement.

**Fix.** Each step's workers are compared only with the departures since its commit. The first version also counted those of the step before, which a review noticed.

**Cost.** A status lists a step for each recent departure.

**Test.** `test_replaced_workers_do_not_count_as_reached` in `tests/testbed/test_outage_before_finish.py`.
