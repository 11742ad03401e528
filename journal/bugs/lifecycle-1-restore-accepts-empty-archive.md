# A restore trusted an empty coordinator archive, and paid twice

**Found by** an independent test of the fix for [lab-1](lab-1-restore-skips-unreadable-log.md).

**How it showed.** The operator moved a damaged archive away and restarted the coordinator, which created an empty one. `admin restore --log lab` then continued an older copy, and 526 credits were paid for 263.

**Cause.** The chosen log only had to contain each coordinator's, which every log does for an empty one.

**Fix.** Each coordinator's archive must also reach the backup.

**Cost.** None.

**Test.** `test_older_copy_does_not_replace_the_coordinator_log_of_a_named_lab` in `tests/ledger/test_restored_payouts.py`.
