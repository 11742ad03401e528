# v-restore-6: the checker misses the repetition of an unconfirmed payout (open)

**Found by** an independent review of [the comparison with payout files](../payout-evidence.md), on a constructed log. No command is known to write such a log.

**How it showed.** A log has payout 1 without its `PayoutWritten`, and then payout 2 with the same rows. `check` reports no violation, although both files may have been paid. The tests of the ledger use the same rules, so those rules would not catch such a regression of `ledger payout`.

**Cause.** A file of another lab may replace an unconfirmed payout, and no entry says so. `PayoutRules` therefore counts a payout's credit only from its `PayoutWritten`.

**Fix.** None was attempted. A field of `Payout` could name the replaced payout, and the checker could then count every other from its `PayoutLogged`. That extends the log's format.

**Test.** `test_checker_reports_the_repetition_of_an_unconfirmed_payout` in `tests/known_bugs/test_checked_payouts.py` is an expected failure. Its control, with the confirmation, passes.
