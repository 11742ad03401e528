# `--since` omitted a compensation after a restore and a forced finish

**Found by** an independent test of the fix for [lab-3](lab-3-restored-run-cannot-finish.md).

**How it showed.** The final payout had 0 of 540 compensated credits.

**Cause.** The restored lab saved no step, so its settlement had the date of the backup's step, which a closed period covers.

**Fix.** A date after the last step is then refused, and the message gives the steps to use.

**Cost.** Such a payout must be selected by step.

**Test.** `test_date_after_the_last_step_is_refused_if_a_restored_lab_finished_without_a_step` in `tests/ledger/test_restored_payouts.py`.
