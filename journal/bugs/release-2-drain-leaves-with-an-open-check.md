# A drain could leave with a check that it knew of

**Found by** the test of a GPU's failed allocation, after other changes had shifted its timing.

**How it showed.** A worker drained, and left with one open audit. Its pending credit was then held until it returned.

**Cause.** The drain ended when no check was open, and then asked the lab for its final credit. A step was saved during that request, which opened a check of the receipt of a dropped hop. The worker left without looking again.

**Fix.** The test for open checks is the last action before `Leave`.

**Cost.** One more request for the credit, in that case.

**Test.** `tests/gpu/test_workers.py::test_failed_allocation_drains_the_worker_with_its_cause`, unchanged, fails without the fix.

**What remains.** A check of a dropped hop's receipt can still open after the worker has left. That holds its credit until it returns, like every unanswered check.
