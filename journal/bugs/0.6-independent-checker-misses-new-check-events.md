# The independent checker could not read the log

**Found** while rehearsing the run with 4,008 workers: `benchmarks.independent_check.verify` ended with a `ValueError` on a run of six workers.

**Cause.** The checker has its own readers, and took every event of a check to begin with a check id and a node id. The fixes since 0.6.0 added `CheckPostponed` and `AuditRateRaised`, which do not,
and let a pass after a flag pay its auditors. No test ran the checker, so nothing noticed.

**Fix.** It selects an event by its tag before it reads a field, and counts that pay. 80 simulated seeds then passed it.

**Test.** `tests/testbed/test_independent_check.py` gives it every kind of event, and a simulated run. Three simulated seeds alone, the first attempt, passed without the fix too. There is no cost in the product.
