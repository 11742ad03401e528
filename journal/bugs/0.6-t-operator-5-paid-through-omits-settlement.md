# t-operator-5: `--paid-through` with the last step paid a finished run's settlement twice

**Found by** a second independent test of the operator's tools.

**How it showed.** 0.5.0 finished a paused run, and an export without an end paid everything. After the upgrade, the run's last step as `--paid-through` paid 880 credits again.

**Cause.** Such a settlement is a period with the next number, which is no saved step.

**Fix.** If periods with credit follow the last step and `--paid-through`, the command names their credit and their number, and pays them only with `--yes`.

**Cost.** `ledger payout` has the option `--yes`.

**Test.** `test_last_step_as_paid_through_does_not_pay_the_settlement_unasked` in `tests/ledger/test_payouts.py`.
