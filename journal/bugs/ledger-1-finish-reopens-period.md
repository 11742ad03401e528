# A finish without a last step reopened a closed period

**Found by** an independent test of the ledger.

**How it showed.** After `admin pause`, `ledger export --to-step N` and `admin finish`, that period's `payable` grew by the whole escrow, and
`--from-step N+1` was refused. Consecutive payouts omitted the settlement.

**Cause.** `find_entries` decided from the present state whether a step was the last, but a finish can make an already closed step the last one.

**Fix.** `PeriodEnds` records the entry at which each period ends. A step's period stays open only if the step was the last when it was saved;
otherwise the settlement takes the next step number. `RunFinished.ends_period` marks the rule, so stored finishes keep their period. A period without
an end now ends at the latest closed step, and no longer includes compensations that the next one repeats. Giving every settlement its own number was
rejected: scripts that end with `--to-step LAST` would silently omit it.

**Cost.** Format: a field in `RunFinished`, and one replay of the log at the upgrade. After a finish during a pause, `--to-step LAST` lacks the
settlement, and prints that.

**Test.** `tests/ledger/test_closed_periods.py`, `tests/ledger/test_payout_property.py`.
