# A payout in another currency erased earlier pay from `total_amount` (manual-7)

**Found by** an independent test of the manual.

**How it showed.** After payouts in USD, EUR and USD, the last file had half of the dollars that were paid.

**Cause.** The totals came from the previous payout, and started at zero whenever the currency changed.

**Fix.** They come from the latest payout in the same currency, and the page of a volunteer lists each currency. A total that a payout of 0.6.0 has already reset stays too low, since a logged payout never changes; the amounts to pay were never affected.

**Test.** `tests/ledger/test_payouts.py::test_payout_in_another_currency_keeps_the_totals_of_the_first`.
