# Restarts of the lab kept a departed worker's credit pending

**Found by** an independent test of the fixes for forged work, before their release.

**How it showed.** While a coordinator restarted more often than `audit_deadline_s`, the routine check of a departed worker stayed open, and held its escrow.

**Cause.** Such a check [had begun to wait](K11-feigned-crash.md) for that deadline, but the time that it had waited was only in memory.

**Fix.** Its age is now measured in saved steps.

**Cost.** None.

**Test.** `test_restarts_of_the_lab_do_not_prolong_the_routine_check_of_a_departed_node` in `tests/verification/test_routine_checks.py`.
