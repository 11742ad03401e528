# `check` missed a step between a verdict and its flag

**Found by** an independent review of the fixes of verdicts, by reading.

**How it showed.** With scripted events, `check` reported nothing for a step that was saved while a referee stored the evidence of its verdict, or for any verdict after an overturn.

**Cause.** `VerdictOrder` took the time of the stored evidence for that of the verdict, and examined only a node's first flag.

**Fix.** The referee's event has the age of the verdict and its `entry_count`. Coordinators record each overturn, after which the node's later verdicts are examined.

**Cost.** `check` keeps one time for each step in the event files.

**Tests.** `test_checker_counts_from_the_verdict_and_not_from_its_evidence` and the next one in `tests/testbed/test_save_after_verdict.py`.

**What remains.** The events of 0.6.0 lack these fields, and are examined as before.
