# K43: `--last-payout none` could pay twice

**Found by** a review of the known limits.

**How it showed.** After a lossy restore, `none` or an earlier file was accepted although the lost lab had paid more.

**Cause.** Only the operator's files record the payouts that the log has lost, and the command read only the one that it was given.

**Fix.** The command also reads the CSV files beside that file, beside `--output` and beside each logged payout, and refuses if one is a later payout of this run. Every payout does so, which also stops a lab on old disks.

**Cost.** Each payout reads the earlier payout files, and the first line of other CSV files.

**Test.** `test_last_payout_that_a_later_file_beside_it_disproves_is_refused` in `tests/ledger/test_payouts.py`.

**What remains.** If the lost payout's file is elsewhere, the command sees exactly what it would see had there been no payout, so no rule can refuse one and accept the other. The same holds for `--paid-through`, since releases before 0.6.0 recorded no payment. `tests/known_bugs/test_restore_limits.py` shows it.
