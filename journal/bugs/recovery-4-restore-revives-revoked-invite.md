# A restore revived a revoked invite, although a later log survived

**Found by** an independent test of the fixes for restores.

**How it showed.** `admin restore --log backup` needed no confirmation, although the backup's origin had a longer log with a revocation. After a backup of a referee's directory, the surviving `admin/` had no log at all.

**Cause.** The two logs were compared only by final credit. A command updated the log in `admin/` only if it existed, and a restore searched only the backup's origin.

**Fix.** Every command that commits an entry creates or updates that log. A restore also searches the `admin/` beside the origin, and needs `--yes` to lose any later flag or command.

**Cost.** The first such command from an admin directory downloads the whole log, after its entry has committed. In a new run, that is the first invite.

**Test.** `tests/cli/test_log_cache.py`, and `test_restore_refuses_to_lose_*` in `tests/ledger/test_restored_payouts.py`.
