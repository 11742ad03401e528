# A worker that only answers audits kept its stage from a refill

**Found by** an independent test of the fix of strict-9, which read the code.

**How it showed.** In a simulated stage of two workers and one that only answered audits, a rollback was not saved in 120 s.

**Cause.** The round omitted that worker, but placement counted it as the third host.

**Fix.** Its status says that it may not hold a step, so a replica of another stage moves there.

**Cost.** None.

**Test.** `test_stage_whose_third_host_only_answers_audits_is_refilled_for_a_rollback` in `tests/testbed/test_rollback_downloads.py`.
