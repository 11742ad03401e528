# u-operator-6: `total_amount` omitted a lost payout in another currency

**Found by** an independent test of the operator's tools.

**How it showed.** A restore lost a payout in EUR. The next one, in USD, had it as `--last-payout`. A third, in EUR, stated a total of 99.97 after 199.93 had been paid. The amounts to pay were right.

**Cause.** A change of currency took its totals from the log alone.

**Fix.** It takes those of the latest payout in that currency among the log and the payout files that the command compares anyway.

**Cost.** None.

**Test.** `tests/ledger/test_payout_currencies.py`.

**What remains.** The total is still too low if the command finds neither the lost file nor its copy.
