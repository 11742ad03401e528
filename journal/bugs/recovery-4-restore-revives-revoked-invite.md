# A restore revived a revoked invite, although a later log survived

**Found by** an independent test of the fixes for restores.

**How it showed.** `admin restore --log backup` needed no confirmation, although the backup's origin had a longer log with a revocation.

**Cause.** The two logs were compared only by final credit.

**Fix.** A later flag or revocation also needs `--yes`.

**What remains.** If every backup read a referee's directory, `admin/` may have no copy of the log, and a command creates none, since that downloads the whole log. No later log then survives the lab.

**Cost.** None.

**Test.** `test_restore_refuses_to_lose_a_revocation_that_another_log_has` in `tests/ledger/test_restored_payouts.py`.
