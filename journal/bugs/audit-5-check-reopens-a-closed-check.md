# `check` reported void credit after a correct finish

**Found by** seed 122, and an independent test of the fix of K52, which caused it.

**How it showed.** `check` said that the run had finished with checks open, for nodes without void credit.

**Cause.** A stage record can repeat the opening of a closed check, and the new rule then opened it again.

**Fix.** It remembers closed checks for at least 32 steps.

**Cost.** None.

**Test.** `test_repeated_opening_does_not_reopen_a_closed_check` in `tests/testbed/test_checker_causes.py`.
