# The strategy `padded_update` seemed to earn more than the fair pay

**Found by** a review of the pipeline's fixes, in one seed of the simulator's search, where its ratio was 1.55.

**Cause.** The product paid it correctly. The cheater computes only a few hops before its penalty, so one hop moves the ratio that far, and the meter had an error.
It took every hop of a padded update for forged. The supervisor refuses that update, and the worker then repeats its true hops in a true update, which is paid. In seed 731639 that gave 3 credits for 2 counted hops, of 5 computed ones.
In 24 seeds with this strategy, it got 72 credits for 140 computed hops, and never more credits than hops (simulated). Honest workers there got 0.72 to 0.96 for each.

**Fix.** The meter judges a hop by its latest update. Only the testbed changes.

**Test.** `test_true_hop_of_a_forged_update_counts_as_honest_once_a_true_update_repeats_it`.
