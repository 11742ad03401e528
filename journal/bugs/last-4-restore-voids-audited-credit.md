# A restore with the whole log voids the escrow of audited nodes

**Found by** an independent check of a recorded load.

**How it showed.** 1,424 credits of five honest workers with open audits became void at a restore with `--log`. The manual says so, and `admin compensate` can pay them.

**Cause.** A restore ends every open audit, and a backup has the weights of only one step.

**Fix.** None was tried. The restore could copy the audited steps from the old referees' directories, and keep those audits open.

**Cost.** None.

**Test.** An expected failure in `tests/known_bugs/test_restore_with_log.py`.

**Attempt.** A draft kept undisputed audits open, and gave the new referees the old lab's public grant key. On real processes, honest workers kept their credit, and a forger was flagged.
Two independent runs found no fault. The draft is not merged, since it had no full test run. By reading, `was_routine_at_restore` stays set if a kept check becomes a dispute, so withheld evidence would not void the escrow.
