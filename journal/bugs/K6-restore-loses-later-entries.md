# A restore loses the flags and revocations that its log lacks

**Found by** the review of the restore's design.

**How it shows.** If every log after the backup is lost, the restored lab admits a node that the old lab had flagged or revoked. The skipped step
numbers come from the restoring machine's clock, so a clock that is behind can reuse a number of the lost lab.

**Cause.** No surviving file has those entries, or the old lab's last step.

**Fix, in part.** The old lab can no longer run during or after the restore, as far as the command can reach it. A second restore starts above the
steps of the first. Whatever the old lab may have paid is listed as `uncertain`, and is not payable.

**What remains.** An entry of which no copy exists cannot be recovered. Nothing but a clock bounds the steps of a lost lab.

**Tried and reverted.** Skipping 10^9 further numbers. That passed the test with the wrong clock, and the operator's journey on real processes. But the dashboard's charts have a linear axis of step numbers,
so by reading, every restore would reduce the steps before and after it to one pixel each for the rest of the run. With that jump, the ledger's tests also did not end within 150 s until
those of closed periods and of random payouts were left out; that was not examined.

**Cost.** See the entries of ledger-5 and operator-6.

**Test.** `tests/ledger/test_restored_payouts.py` covers the fixed parts.
