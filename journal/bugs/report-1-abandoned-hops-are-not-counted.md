# The testbed's report omitted the refusals of abandoned updates

**Found by** a reading of the report's code.

**How it showed.** `refused_hops` in `report.json` could be lower than the ledger's count.

**Cause.** The report read a record's `work`, but not its `abandoned_work`, which refuses the stale updates of ended sessions.

**Fix.** It reads both, as the ledger does.

**Cost.** None.

**Test.** `test_report_counts_the_refused_hops_of_abandoned_updates` in `tests/testbed/test_abandoned_local_updates.py`.
