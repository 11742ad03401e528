# leads-4: a clock that was ahead made the next restore lock out every worker

**Found by** an independent test of the leads of other reports.

**How it showed.** The second restore got a lower generation than the lab whose authority it was given, and the workers refused it.

**Cause.** The generation ignored that authority's certificate. A returning lab compared the same numbers, so it would not have fenced itself either.

**Fix.** The generation exceeds those of all stores, records, authorities and answering coordinators, and a lossy restore records it in the backup. A lab fences itself on any authority that its own has endorsed, whatever the number.

**Cost.** None.

**Test.** `test_authority_of_a_later_lab_shows_that_lab_and_raises_the_generation`, `test_successor_with_a_lower_generation_fences_the_returning_lab` in `tests/cli/test_restore_proof.py`.

**What remains.** The clock still orders two restores that share no store, backup or authority. Nothing else can.
