# r-state-3: a restore ignored the payouts of a lab from another backup

**Found by** a seeded sequence of restores, and reduced by an independent review.

**How it showed.** The lab was unreachable, so backup A was restored with a loss, and that lab made a payout. The first lab's store returned, and backup B was restored. That restore was lossless, so its payout did not ask for `--last-payout`,
and paid the same credit again: 2,164 of 1,082 credits.

**Cause.** The first restore could write only to backup A, and the second read only backup B and the first lab's store. The payout trusted the restore's proof, which covers one lab's entries and not the run's payouts.

**Fix.** The first payout after every restore needs `--last-payout`, and every payout is compared with the copies in the user's state directory. See [the design](../payout-evidence.md).

**Twins.** The first lab paid twice if it simply started again. So did the repetition of an interrupted payout in whose place another lab had paid, and a lab whose empty payouts had higher numbers than the other's file.
A snapshot of a file system that passes for the latest store (K2) no longer pays twice either.

**Cost.** A script that pays after a lossless restore needs the option once. `RunRestored` has one more field, so earlier restores keep their rule.

**Tests.** `test_restore_asks_for_the_last_payout_after_a_lossy_restore_of_another_backup` in `tests/cli/test_restore_proof.py`, and `tests/ledger/test_payout_branches.py`.

**What remains.** See [K43](0.6-K43-last-payout-is-trusted.md).
