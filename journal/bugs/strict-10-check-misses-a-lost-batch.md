# `check` missed a lost batch of a dataset that had failed

**Found by** a review of the changed lines of the checker.

**How it showed.** A planted lease skipped two unsaved batches and said that one waited. `check` reported no violation.

**Cause.** [The rule that verifies why a batch waits](K52-check-trusts-causes.md) had replaced the comparison with `deferred_count`.

**Fix.** A lease must satisfy both rules.

**Cost.** None.

**Test.** `test_failed_dataset_does_not_excuse_more_batches_than_deferred_count` in `tests/testbed/test_checker.py`.
