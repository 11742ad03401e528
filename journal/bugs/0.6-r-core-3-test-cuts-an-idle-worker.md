# The test of scale-3 cut off a worker without updates (r-core-3)

**Found by** an independent review of the fix of scale-3.

**How it showed.** Both cases of `test_round_ends_soon_after_a_cut_of_many_contributors_has_healed` failed after the fix of pay-4, because steps were saved during the cut.

**Cause.** The test cut off the first five of twelve workers, and assumed that all of them contribute. With the new timing one had no hop, so the round lacked only 4 of 11 contributors and rightly ended without them.

**Fix.** The test cuts off five workers that have updates. Its seed, times and bound are unchanged, and with the sender of 0.6.0 it still fails with 54 and 55 simulated seconds against a bound of 20.
