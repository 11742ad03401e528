# v-restore-8: a refusal advised deducting a rehearsal's payout

**Found by** an independent review of [the comparison with payout files](../payout-evidence.md).

**How it showed.** A rehearsal's payout blocks the real one until its copy is deleted. The refusal named only `NUMBER-HASH.csv`, and first advised `--last-payout`, which would have left that file's credit unpaid.

**Cause.** The command cannot know whether a file was paid, and its message did not tell the operator how to find out.

**Fix.** The message gives the file's modification time, asks for a comparison with the payment records, and says what a wrong deduction costs. It names `--last-payout` last. No format changes.

**Test.** `test_refusal_dates_the_copy_and_explains_a_rehearsal_before_it_advises_last_payout` in `tests/ledger/test_payout_branches.py`.

**What remains.** The decision is still the operator's. A file that was copied without its times shows the date of that copy.
