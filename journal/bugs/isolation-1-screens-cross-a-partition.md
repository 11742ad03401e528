# Isolated replicas were given screens

**Found by** the developers, in the simulator.

**How it showed.** After a survey had isolated three of each stage's seven replicas, steps still took up to 21 s instead of 2.

**Cause.** Verifiers were drawn from both sides. A screen across the partition timed out, and cutoffs waited for it, even if its subject could join no round.

**Fix.** Isolated replicas get no screens or audits, and no cutoff waits for their updates. The referee checks them, and screens a stage whose majority is isolated. The same case then had steps of 2 s.

**Cost.** More work for the referee during a partition.

**Test.** The tests of a partition and an isolated replica in `tests/coordinator/test_open_screens.py`.
