# v-restore-2: a second operator could not pay

**Found by** an independent review of [the comparison with payout files](../payout-evidence.md).

**How it showed.** One operator wrote a payout below a home directory with mode 0700. Every later payout of another user ended with `[Errno 13] Permission denied` and that path, which the log keeps for good.

**Cause.** The command searches the directory of each logged payout. `Path.glob` skips an unreadable directory, but raises if its parent cannot be searched, and so does `Path.is_file`.

**Fix.** Both tests use `os.path`, so such a directory is skipped like one on another machine. The log has its payouts.

**Test.** `test_inaccessible_directory_of_another_operator_stops_no_payout` in `tests/ledger/test_payout_branches.py`.
