# A crash of the lab lost a check that had failed

**Found by** the design itself, which listed it as a limit, and shown on real processes by an independent test of flags.

**How it showed.** The lab crashed just after an auditor had failed a forged tile. The forger was never flagged, and all of its credit became final.

**Cause.** Checks of tiles, contributions and single passes entered the log only once they were disputed. For the same reason, a restarted supervisor could
report its stage as settled while a referee still held a conviction.

**Fix.** Every check is logged, and is assigned only afterwards. The record of a step has the checks of its work, so none is lost for saved work. A routine
check that nobody has disputed is dropped at a restore or a forced finish, so that logging it voids no credit. A crash can still lose a screen, which is a
sample that the cheater cannot choose.

That left an auditor's report which arrived just before the crash or during the outage. Its subject was no suspect until the repeated check failed, and a partner could pass that one. An auditor
now resends its latest failed checks in each new session. For a check that it read from the log, a supervisor accepts such an accusation from any member that may audit, one at a time.

**Open.** A false accuser that does not resend escapes its flag. No fix exists: until a report is on a disk, a crash leaves the lab in the same state as if it had never been sent. Such a report also has no
effect and no pay. Repeating lost screens was rejected by reading: the new supervisor cannot know which evidence its predecessor has released, and would void honest credit.

**Cost.** A check starts about a second later, or 1/32 of a long step. At `20b`, the log grows by about 1.6 MB a step ([projected](../verification-chain.md)).
`CheckOpened` has a new field.

**Test.** `test_check_whose_failure_a_crash_has_lost_is_repeated_and_holds_the_settlement` in `tests/verification/test_routine_checks.py`, `tests/testbed/test_lost_accusation.py`, and
`test_resent_accusation_restores_the_dispute_that_a_crash_has_lost` in `tests/verification/test_dispute_failover.py`. The open part is an expected failure in `tests/known_bugs/test_forged_work.py`.
