# v-restore-4: a killed payout could never be reprinted

**Found by** an independent review of [the rule for unconfirmed payouts](../payout-evidence.md#a-payout-that-is-logged-but-unconfirmed).

**How it showed.** A payout was killed between its file and its confirmation, and the next one was given that file as `--last-payout`. From then on, `--reprint` of the first said that the log lacks the second, and advised deleting the second's file.

**Cause.** The first payout stayed unconfirmed, so it counted as one that another lab may have replaced. `check` did not count it as paid either.

**Fix.** A payout that is given the exact file of the unconfirmed one confirms that first.

**Test.** `test_interrupted_payout_whose_file_is_given_can_be_reprinted_after_later_ones` in `tests/ledger/test_payout_branches.py`.

**What remains.** If the operator gives another file, the payout stays unconfirmed, and `--reprint` refuses it. That file may have replaced it.
