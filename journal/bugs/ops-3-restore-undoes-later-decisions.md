# A restore with the backup's log undid a later rollback

**Found by** an independent test of the operator's tools.

**How it showed.** `admin restore backup --log backup` exited 0, and continued from discarded weights or restored an overturned flag, although it had read the longer log.

**Cause.** It compared only flags, revocations and final credit.

**Fix.** That of [restore-6](restore-6-confirmation-ignores-decisions.md): any further command in a longer log needs `--yes`.

**Cost.** As for restore-6.

**Test.** `tests/ledger/test_restore_confirmation.py`.
