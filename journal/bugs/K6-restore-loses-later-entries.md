# A restore loses the flags and revocations that its log lacks

**Found by** the review of the restore's design.

**How it shows.** If every log after the backup is lost, the restored lab admits a node that the old lab had flagged or revoked. The skipped step
numbers come from the restoring machine's clock, so a clock that is behind can reuse a number of the lost lab.

**Cause.** No surviving file has those entries, or the old lab's last step.

**Fix, in part.** The old lab can no longer run during or after the restore, as far as the command can reach it. A second restore starts above the
steps of the first. Whatever the old lab may have paid is listed as `uncertain`, and is not payable.

**What remains.** An entry of which no copy exists cannot be recovered. A jump that needs no clock was considered, such as to the next multiple of 2^32.
It was not built: it would not separate two restores that do not know of each other, and it would change every later step number of the run.

**Cost.** See the entries of ledger-5 and operator-6.

**Test.** `tests/ledger/test_restored_payouts.py` covers the fixed parts.
