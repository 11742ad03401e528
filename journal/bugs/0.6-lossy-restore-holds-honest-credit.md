# Honest credit stayed held after a lossy restore

**Found by** a test of a restore from a backup, on real processes.

**How it showed.** A check was open in the backup. The lost lab passed it, and the worker released its evidence a few steps later. The restored lab opened the check again, and nobody could answer it. In three runs, 34 to 49 credits stayed held until `admin compensate`.

**Cause.** A worker's retention followed the live log, and not the log that a restore would continue.

**Fix.** The supervisor tells its members the steps of the latest backup and of a running one. A worker keeps the evidence of each check that was open at such a step, until a later backup has finished. That evidence delays no drain and pins no checkpoint, since the backup has its steps.

| Option | Why it was rejected |
|---|---|
| The restore cancels those checks | It pays a forger whose check the lost lab failed |
| The worker keeps the evidence of every passed check | The test passed with it, but the disk use has no bound |
| The backup also stores the later outcomes of its open checks | The backup would wait for those checks, and their auditors may be unknown to its log |

**Cost.** One small message with each `RetainEvidence` once the run has a backup, and on a worker's disk the evidence of the checks that it had open at two steps.

**Tests.** `tests/cli/test_restore_held_credit.py`, which passed 12 of 12 runs under load, and `test_evidence_of_a_check_that_the_latest_backup_has_open_is_kept_and_pins_nothing` in `tests/verification/test_evidence_store.py`.

**What remains.** The lab does not know which earlier backups or copies still exist, so their checks can stay unanswered. The expected failure is `test_worker_can_answer_the_open_check_of_an_earlier_backup` in `tests/known_bugs/test_restore_limits.py`.
