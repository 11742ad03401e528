# A move between stages cancelled checks that were due

**Found by** a review of the checker, by reading.

**How it showed.** In a scripted supervisor, a node moved before the log had the check of its sampled pass. The check was cancelled without voiding the update, and `check` accepted its pay.
A sampled contribution or a failed tile of a node that had moved during the round got no check at all.

**Cause.** The new supervisor could release evidence whose check it had not read yet, so the former one gave up such checks. The checker took any result for a pass.

**Fix.** A move cancels no check. The former stage's second record after the move has all of them, so the worker keeps its evidence for two steps. Only a pass satisfies the checker.

**What remains.** A mover's open screens are dropped, and its unmatched receipts are no longer sampled. It is paid for neither, and the leader chooses the movers.

**Cost.** A mover keeps its last evidence for two more steps.

**Test.** The tests with `move_subject` in `tests/verification/test_routine_checks.py`, `tests/testbed/test_moved_subjects.py`, and
`test_payment_of_an_update_whose_sampled_pass_was_cancelled_is_a_violation` in `tests/testbed/test_unfinished_checks.py`.
What remains is an expected failure in `tests/known_bugs/test_incomplete_checks.py`.
