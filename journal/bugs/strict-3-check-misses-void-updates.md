# `check` accepted any cancelled check as the cause of a void update

**Found by** a review of the checker's changes.

**How it showed.** In a constructed testbed run, a cancelled check with a `void_sequence` took an update's pay from an honest node that had no fault. `check` reported nothing.

**Cause.** That field was new. The credit rules accepted it, and rule 6 looked only at expired and unverified checks.

**Fix.** Rule 6 judges it like an unverified check. The credit rules accept it only in a cancelled check.

**Cost.** None.

**Test.** `test_cancelled_check_that_voids_an_update_of_a_node_without_a_fault` in `tests/testbed/test_checker_boundary.py`.
