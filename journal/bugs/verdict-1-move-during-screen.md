# A move during a screen voided an honest worker's escrow

**Found by** an independent test of the fixes for forged work, before their release.

**How it showed.** The lab moved a worker while a screen of it was open. The screen ended unserved, and the worker's 96 credits expired.

**Cause.** [Logging every check](K24-crash-loses-check.md) made the new supervisor adopt a check that the old one opened after the move. By then, the new one
had released its evidence.

**Fix.** A move drops the node's screens, and cancels its routine checks that the log lacks.

**Cost.** A move loses those samples, as it did in 0.4.0.

**Test.** `test_move_drops_the_screens_and_unlogged_checks_whose_evidence_the_new_supervisor_releases` in `tests/verification/test_routine_checks.py`.
