# Queueing lengthened the steps at `max_staleness=1`

**Found by** a review of the bound on a step in the outcome search, with seeds 29 and 34. Seed 148 and five new seeds failed even the bound that allows for queueing.

**How it showed.** Steps took more than three times the round trip of an idle pipeline.

**Cause.** Part of it was [K59](K59-late-admission-lengthens-steps.md). A cutoff also waited for the slowest recent round trip of any microbatch. Expiring microbatches overtake the others, so the slowest were
those that no cutoff needs: in seed 9200002 they took 5.6 s, while the awaited gradients returned within 3.6 s of the commit.

**Fix.** The wait is at most 1.25 times the longest recent return after a commit. In six such seeds, steady steps took 5.1 to 7.9 s instead of 6.1 to 9.6 s.

**Failed attempt.** A cutoff that waits for 60% of the gradients passes seed 29, with steps of 5.3 s. It raised the share of honest backward passes that were not saved from 2.4% to 5.6%, in a shorter run, and the hops dropped as stale from 29 in 144 s to 44 in 70 s. It was not kept, since it takes honest pay.

**Cost.** Of about 3,600 backward passes in those runs, 79 were dropped as stale instead of 57; a factor of 1.0 dropped 101. The rest of a step is real queueing, and seeds 9300352 and 9300535 meet the bound in only a few steps.

**Test.** `tests/worker/test_return_time.py`, and all eight seeds in `tests/testbed/test_simulation.py`, with unchanged bounds.

**It returned with seed 9300535,** when new messages shifted the draws. The window grows towards the critical batch, here from 6 to 11 microbatches, on the assumption that a step has one window. At `max_staleness=1` it has two, so that bound is now halved.
Of seven draws of that scenario, two had failed the bound and none does now, but those two first meet it after 91 and 116 s of 140 (simulated). **That only moved the draw:** in an independent review, 16 new draws passed with and without it, after 61 s on average. The margin stays small. The effect on the goodput at that setting was not measured.
