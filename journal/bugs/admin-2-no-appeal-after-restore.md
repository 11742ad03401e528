# After a restore, an excluded node could not read its ledger or appeal

**Found by** an independent test of the operator's tools.

**How it showed.** After one start of `join` against the restored lab, both commands failed for good with "does not name the run's coordinators yet".

**Cause.** The worker marked itself as not admitted in order to rejoin. The leader refused the excluded key, so the mark stayed, and both commands required its absence.

**Fix.** An excluded key gets its certificate, and learns of its exclusion when it registers. Both commands need only stored credentials.

**Cost.** None.

**Test.** `test_excluded_node_rejoins_and_reads_its_ledger` in `tests/cli/test_key_ownership.py`.
