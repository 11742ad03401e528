# `check` reported a false violation after a forced finish

**Found by** an independent test of the operator's tools.

**How it showed.** With a dispute open and the referee down, `admin finish --force` left the subject no final credit, but `check` said that the run had paid it.

**Cause.** The checker ended a dispute only at an event of a supervisor or referee. The settlement voids credit without one.

**Fix.** A dispute whose progress is in the log, and whose check no supervisor closed, counts as voided by the ledger. The credit rules verify that separately.

**Cost.** None.

**Test.** `test_dispute_whose_credit_a_forced_finish_voids_is_no_violation` in `tests/testbed/test_unfinished_checks.py`.
