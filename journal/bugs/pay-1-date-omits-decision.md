# A date moved past a decision, which no period then paid

**Found by** an independent test of the fixes of leads-3 and ledger-4, as pay-1 and pay-4. The first was a regression of that fix.

**How it showed.** A compensation followed the backup's last save, and the lost lab had exported `--before` a date without it. In the restored lab,
that date came after the compensation, so `--since` omitted it. The same happened to a compensation after the upgrade, if 0.4.0 had finished the run
and exported a future date.

**Cause.** The log has no `PeriodClosed` for these exports, and the clocks gave the date a later step than it had then.

**Fix.** The log cannot show which step the date had. If the choice changes a payout, the export refuses, and names the amount and the first step
for each case. Always choosing the earlier step would pay twice if the lost lab had saved a step before the date.

**Cost.** Those periods must be selected by step numbers.

**Test.** `test_date_that_the_lost_lab_may_have_placed_before_a_compensation_is_refused` in `tests/ledger/test_restored_payouts.py`, and
`test_each_decision_after_the_finish_has_its_own_period` in `tests/ledger/test_closed_periods.py`.
