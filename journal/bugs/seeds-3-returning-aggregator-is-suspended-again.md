# An honest aggregator was suspended again without a fault

**Found by** the outcome search, with seed 9600282.

**How it showed.** A fault suspended a node from aggregating until step 13. Its tiles then failed in step 15, 39 s after the last fault, and it was suspended from that duty for 20 steps.

**Cause.** Not established. That round had its result after 1.6 s instead of 0.3 s.

**Fix.** None was tried.

**Cost.** None.

**Test.** `tests/known_bugs/test_honest_suspension.py`, an expected failure.
