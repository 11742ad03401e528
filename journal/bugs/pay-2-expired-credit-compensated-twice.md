# Expired credit was compensated in two labs

**Found by** an independent test of the fix of flags-6.

**How it showed.** The lost lab had compensated a node's expired credit after the backup. The restored lab did not list it, and `admin compensate --node`
paid it again without a word.

**Cause.** A restore marked only unverified credit as uncertain, and `--node` and `--account` paid uncertain credit with just a notice.

**Fix.** Expired credit without compensation is uncertain too. Every form of the command needs `--include-uncertain` to pay uncertain credit.

**Cost.** One field of `Balance`, and one more option after a restore without `--log`.

**Test.** `test_compensation_that_the_lost_lab_may_have_paid_needs_a_confirmation` in `tests/ledger/test_restored_payouts.py`.
