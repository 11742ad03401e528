# A restore lost the invites that were created after the backup

**Found by** an independent test of the operator's tools.

**How it showed.** A worker whose invite was created after the backup exited with "the invite is unknown or was revoked", although the admin directory had survived.

**Cause.** An invite exists only in the log, and a command that committed an entry did not update the admin directory's copy.

**Fix.** Every such command updates that copy if it exists, and a backup of a live run creates it. Revocations, overturns and rollbacks survive in the same way. The restore names what a log can lack.

**What remains.** If the admin directory is lost too, [no copy exists](K6-restore-loses-later-entries.md). A signed invite would not help: the lab could not tell it from one that the lost log had revoked.
An invite also names only addresses, so a lab that keeps none of them cannot be found with it. DNS names avoid that.

**Cost.** A command first downloads the entries since the previous one.

**Test.** `tests/cli/test_log_cache.py`, and expected failures in `tests/known_bugs/test_restore_and_payouts.py`.
