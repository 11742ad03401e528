# `check` blamed a deposed supervisor after a restore

**Found by** an independent check of a recorded load.

**How it showed.** `check` said that a deposed supervisor had voided a cheater's credit.

**Cause.** A new rule compares each logged forfeiture with the supervisors' events. The true event was in the former lab, so it found only a later one that never reached the log.

**Fix.** The rule forgets the forfeitures before a restore.

**Cost.** None.

**Test.** `test_forfeiture_before_a_restore_is_not_matched_with_an_event_of_the_restored_lab` in `tests/testbed/test_unfinished_checks.py`.
