# A refused copy of a directory voided the original's escrow

**Found by** a review of the fix for [K11](K11-feigned-crash.md), before its release.

**How it showed.** In a test of the supervisor, an older copy was refused while the check of a pass was open. The node then stayed away, and its whole escrow became void. Without that start, it was paid.

**Cause.** The refusal counted as a return without the evidence, although the original directory still had it.

**Fix.** A refused start changes nothing. A forger gains nothing by it that an absence would not give it, so the price is on the absence.

**Cost.** None.

**Test.** `test_neither_an_unserved_screen_nor_a_refused_copy_costs_a_departed_node_credit` in `tests/verification/test_routine_checks.py`.
