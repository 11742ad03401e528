# Honest credit stays held after a lossy restore (open)

**Found by** a test of a restore from a backup, on real processes.

**How it shows.** A check is open in the backup. The lost lab passes it, and the worker releases its evidence a few steps later. The restored lab opens the check again, nobody can answer it, and its credit stays held until `admin compensate`.

**Cause.** A worker's retention follows the live log, and not the log that a restore would continue.

| Option, none tried in code | Assessment |
|---|---|
| The restore cancels those checks | It pays a forger whose check the lost lab failed |
| The worker keeps the evidence of each check that was open at the latest backup | The most promising. It needs a further list in `RetainEvidence`, which pins neither a drain nor the tiles, and covers only the latest backup and the workers that return |
| The backup also stores the later outcomes of its open checks | It needs no worker, but the backup would wait for those checks, and their auditors may be unknown to its log |

**Test.** The expected failure is `test_lossy_restore_leaves_no_honest_credit_held` in `tests/known_bugs/test_stuck_credit.py`.
