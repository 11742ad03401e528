# Queueing lengthens the steps at `max_staleness=1`

**Found by** a review of the bound on a step in the outcome search, with seeds 29 and 34.

**How it showed.** Steps take more than three times the round trip of an idle pipeline.

**Cause.** Part of it was [K59](K59-late-admission-lengthens-steps.md). The rest is real waiting: in seed 29, a step of 7.2 s consists of 4.5 s until 98% of the gradients have returned through the queues, 0.9 s to submit them, and the save.
Seed 148 has the same cause, and exceeds even the bound that allows for queueing: 5.6 to 7.4 s for the gradients, 0.5 s and the save give about 8 s, against 7.2 s. It passed at aefeebc6, in the first steps after its faults.

**Failed attempt.** A cutoff that waits for 60% of the gradients passes seed 29, with steps of 5.3 s. It raised the share of honest backward passes that were not saved from 2.4% to 5.6%, in a shorter run, and the hops dropped as stale from 29 in 144 s to 44 in 70 s. It was not kept, since it takes honest pay.

**Test.** Not fixed. Seed 34 passes now, and seeds 29 and 148 are expected failures in `tests/known_bugs/test_upgrade_and_checker.py`.
