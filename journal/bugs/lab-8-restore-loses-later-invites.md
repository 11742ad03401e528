# A restore said that invites stay valid, but lost those that its log lacked

**Found by** an independent test of the operator's tools.

**How it showed.** A worker whose invite was created after the restored log exited with "the invite is unknown or was revoked".

**Cause.** An invite exists only in the log. The command named only flags and revocations as lost, and only without `--log`.

**Fix.** Every restore names invites and admissions too, with the log and its last step. The loss itself [cannot be avoided](K6-restore-loses-later-entries.md).

**Cost.** None.

**Test.** `test_restore_reports_the_loss_of_later_invites` in `tests/ledger/test_restored_payouts.py`.
