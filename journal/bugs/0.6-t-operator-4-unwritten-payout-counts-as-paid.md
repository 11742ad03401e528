# t-operator-4: after a lossy restore, a payout without a file counted as paid

**Found by** a second independent test of the operator's tools.

**How it showed.** A payout was logged, but could not write its file. After a lossy restore, `--last-payout none` was accepted, and 413 credits were never paid.

**Cause.** A loss cleared the mark of an unwritten file.

**Fix.** Each payout keeps whether its file was confirmed. `none` is refused while the latest one has amounts and was not, and the message names `--reprint`.

**Cost.** None.

**Test.** `test_unwritten_payout_does_not_count_as_paid_after_a_lossy_restore` in `tests/ledger/test_payouts.py`.
