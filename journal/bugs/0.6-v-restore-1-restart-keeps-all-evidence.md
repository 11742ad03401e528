# v-restore-1: a worker that was stopped during a backup kept all its evidence

**Found by** an independent review of [the evidence that workers keep for a restore](0.6-lossy-restore-holds-honest-credit.md).

**How it showed.** A worker was drained, the lab was backed up, and the worker started again. Ten steps later it still had all 39 files of its former process, and 54 and 78 after two more such stops.
Only a backup during a session released them, so a nightly backup never did for a volunteer who works by day. Stored passes count towards the limit at which a replica takes no hops.

**Cause.** A new process treats every stored bundle as checked until its supervisor says otherwise. That assumption also counted as a check that was open up to the present step, and so at the latest backup.

**Fix.** A bundle has the step at which its check ended, which only the supervisor's lists set. Once the run has a backup, the worker keeps those steps in `evidence/check-steps` for its next process.

**Rejected.** Bounding the range by the steps in the bundles' own files needs no file. It loses the evidence of a check that was answered late, and keeps everything if the backup follows the stop at once.

**Cost.** One small write without fsync whenever a check opens or ends. If that file is lost, the worker keeps only the evidence of open checks.

**Tests.** `test_restart_keeps_no_evidence_for_a_backup_that_was_made_during_the_stop` and `test_evidence_of_a_check_that_was_open_during_a_stop_and_its_backup_outlasts_restarts` in `tests/verification/test_evidence_store.py`.
