# A decision after the finish changed a paid period

**Found by** an independent test of the ledger.

**How it showed.** `admin compensate` after the final payout appeared in that period's rows, and in no later period. The same held for `admin
overturn`.

**Cause.** The last period ended at the end of the log, which still grows, and the decisions had no time.

**Fix.** The commands date their entries, and each dated decision after the finish ends a period with the next step number. Undated ones, which 0.4.0
wrote, stay in the last step's period. A future date is refused while a decision could still precede it.

**Cost.** Format: a time in two entries. `--before` with a future date fails on a finished run that has a flag or uncompensated credit.

**Test.** `test_each_decision_after_the_finish_has_its_own_period` and `test_future_date_closes_no_period_while_a_decision_can_precede_it` in
`tests/ledger/test_closed_periods.py`.
