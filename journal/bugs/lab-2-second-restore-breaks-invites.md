# A second restore locked out the volunteers of the first restored lab

**Found by** an independent test of the operator's tools.

**How it showed.** The command said that invites stay valid, but a worker that the first restored lab had invited could not join, even with a new invite.

**Cause.** The restore looked for the authority of the backup, although it continued the log of a later lab.

**Fix.** It first looks for the authority of the lab whose log it continues, also in the recorded outputs of earlier restores. If it finds only the backup's, it says which volunteers
need new invites. The advice about addresses also follows the continued log.

**Cost.** None.

**Test.** `test_second_restore_keeps_the_invites_of_the_first_or_reports_their_loss` in `tests/ledger/test_restored_payouts.py`.
