# K43: `--last-payout none` could pay twice

**Found by** a review of the known limits.

**How it showed.** After a lossy restore, `none` or an earlier file was accepted although the lost lab had paid more.

**Cause.** Only the operator's files record the payouts that the log has lost, and the command read only the one that it was given.

**First attempt.** The command also read the CSV files beside that file, beside `--output` and beside each logged payout. That failed with one directory for each month, or if the files were moved away.

**Fix.** The command keeps its own copy of each payout in the user's state directory, and refuses a payout that does not cover every file that it finds. See [the design](../payout-evidence.md).

**Cost.** Each payout reads the earlier payout files and the first line of other CSV files, and needs a writable state directory.

**Tests.** `test_last_payout_none_pays_nothing_twice` in `tests/ledger/test_payout_branches.py`. The expected failure of that name created two unrelated runs, and counted a refusal as a failure, so only a fix that paid nobody could have passed it.

**What remains.** On a machine that has neither the copy nor the file, the command sees exactly what it would see had there been no payout, so no rule can refuse a wrong `none` and accept a true one. The same holds for a replaced lab that returns, and for `--paid-through`, since releases before 0.6.0 recorded no payment.
The expected failure is `test_payout_that_another_lab_has_made_from_another_machine_is_not_repeated` in `tests/known_bugs/test_restore_limits.py`.
