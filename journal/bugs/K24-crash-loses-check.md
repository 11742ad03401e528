# A crash of the lab lost a check that had failed

**Found by** the design itself, which listed it as a limit, and shown on real processes by an independent test of flags.

**How it showed.** The lab crashed just after an auditor had failed a forged tile. The forger was never flagged, and all of its credit became final.

**Cause.** Checks of tiles, contributions and single passes entered the log only once they were disputed. For the same reason, a restarted supervisor could
report its stage as settled while a referee still held a conviction.

**Fix.** Every check is logged, and is assigned only afterwards. The record of a step has the checks of its work, so none is lost for saved work. A routine
check that nobody has disputed is dropped at a restore or a forced finish, so that logging it voids no credit. A crash can still lose a screen, which is a
sample that the cheater cannot choose, and the last report of an auditor, whose check is then repeated.

**Cost.** A check starts about a second later, or 1/32 of a long step. At `20b`, the log grows by about 1.6 MB a step ([projected](../verification-chain.md)).
`CheckOpened` has a new field.

**Test.** `test_check_whose_failure_a_crash_has_lost_is_repeated_and_holds_the_settlement` in `tests/verification/test_routine_checks.py`.
