# A period before step 0 was an error

**Found by** an independent test of the manual.

**How it showed.** `ledger export --since --before` for a month before the first step exited 1.

**Cause.** `get_period` accepted a period without a step only if an earlier step existed.

**Fix.** Dates in the right order may always enclose no step.

**Cost.** None.

**Test.** `test_period_before_step_0_pays_nothing` in `tests/ledger/test_closed_periods.py`.
