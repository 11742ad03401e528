# v-restore-3: a read-only state directory was noticed after the payout was logged

**Found by** an independent review of [the copies of payouts](../payout-evidence.md).

**How it showed.** The directory of the copies existed but was not writable. The command logged the payout, wrote no file, and advised `--reprint` with another path, which needs the same directory.

**Cause.** The check before the payout only created the directory.

**Fix.** It also opens the lock file and creates a temporary file there. The refusal names `XDG_STATE_HOME`, and nothing is logged.

**Test.** `test_unwritable_directory_of_the_copies_is_refused_before_the_payout_is_logged` in `tests/ledger/test_payout_branches.py`.
