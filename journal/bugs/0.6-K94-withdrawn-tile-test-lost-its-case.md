# The test of a withdrawn tile lost its case again (K94)

**Found by** the test suite, after several fixes had shifted the timing of the simulator.

**How it showed.** `test_pair_that_withdraws_a_forged_tile_from_a_new_auditor_is_flagged_or_forfeits` failed at its premise. In all four of its seeds, the check of another tile flagged the pair before an honest auditor had asked for a forged one.

**Cause.** That order is a matter of chance: the case occurred in 8 of 15 seeds on 0.6.0, and in 3 of 15 afterwards. In every other run a forger was flagged, so the product was right in both.

**Fix.** The test tries further seeds until the case occurs, within its timeout, and keeps its assertion. It also checks that only cheaters are flagged in the runs that it skips.
