# An audited update was logged as not sampled

**Found by** seed 61 of the outcome search.

**How it showed.** At `audit_rate = 1`, step 3 had an update that was not marked as sampled. It had been sampled, and had passed its check.

**Cause.** Its worker submitted it again in a new session, without the admission. An update with a closed check is not sampled a second time, and the supervisor then recorded it as never sampled.

**Fix.** Such an update counts as sampled if its secret draw is below `audit_rate`, since its first admission must then have selected it.

**Cost.** None. One that only a higher rate selected is still logged as not sampled, beside the result of its check.

**Test.** `tests/verification/test_resubmitted_sample.py`, and seed 61 in `tests/testbed/test_simulation.py`.
What remains is an expected failure in `tests/known_bugs/test_incomplete_checks.py`.
