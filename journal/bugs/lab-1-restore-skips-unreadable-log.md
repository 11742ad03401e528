# A restore skipped an unreadable log, and credit was paid twice

**Found by** an independent test of the operator's tools.

**How it showed.** With `--log lab` and a damaged coordinator archive, the restore continued an old cache in `lab/admin` as if it had every payout. A node that earned 435 was paid 870.

**Cause.** The search for logs ignored unreadable and missing files, and the longest remaining one counted as the one that the operator vouched for.

**Fix.** A lab's directory counts as `--log` only if the chosen log includes that of every coordinator in its `run.json`. Otherwise the command names the longest copy and its step.
The operator can vouch for that copy by its own directory, or omit `--log`.

**Later fault of the fix.** An independent test moved the damaged archive away and restarted the coordinator. Its new, empty archive passed, and 526 credits were paid for 263.
Each coordinator's archive must now reach the backup. An old image from after the backup cannot be recognized; the operator vouches for it.

**Cost.** `--log lab` is refused whenever a coordinator's archive is lost or on another machine.

**Test.** `test_older_copy_does_not_replace_the_coordinator_log_of_a_named_lab` in `tests/ledger/test_restored_payouts.py`.
What remains is an expected failure in `tests/known_bugs/test_restore_without_copies.py`.
