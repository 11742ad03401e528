# r-pipe-3: thin uplinks miss tiles, and lose pay for them (open)

**Found by** a review of 332bee65, which left a late contribution only half of its uplink.

**Cause.** A reduced contribution is sized to fill what hops leave of a thin uplink. After a burst of hops, half of that uplink cannot catch up. Pay follows the delivered tiles.

**Attempts.** Simulated and calm, with 10 replicas a stage, of which 30% have 10 or 20 Mbps. Cells are the price of a hop in the worse of those two classes, by seed.

| | 3 stages, 4 or 5 steps | 24 stages, 2 steps | Hops saved in 24 stages | Hops dropped |
|---|---|---|---|---|
| As it is | 99.3; 99.1; 99.8; 99.0% | 99.7; 100% | 6,334; 4,995 | 34; 25 |
| Lateness counts from the round's start, and at a faster pace | 99.6; 99.8% | | | |
| A late reduced contribution takes 80% (`benchmarks/alternatives/thin_uplink_weight.patch`) | 100% in all four | 99.9; 100% | 5,718; 4,897 | 63; 63 |

The last row restores the price. In 24 stages it gained the pay of two hops, dropped 67 more, and saved 2 to 10% fewer. Thin uplinks earned less in total in both seeds, so it was not kept.

**332bee65 stays.** Without it, [24 stages left 5% of all honest hops unpaid](../client-configuration.md#a-late-contribution-stopped-the-pipeline) instead of 0.3%, at three quarters of the goodput.

**Full pay for a partial contribution** would also pay a worker that withholds tiles to save its uplink, which no aggregator can tell from a late one. `test_one_aggregator_cannot_lower_the_price_of_a_contributor` requires the lower price.

**K40** is mostly the same bug. Of the 91 hops that [updates of the workers](../independent-check-0.6.0.md) left unpaid, 77 were in late contributions on overloaded cores, and 13 had crossed a flagged node. The last one was not reproduced.

**Test.** `test_replica_whose_contribution_is_late_at_some_aggregators_gets_its_full_pay`, an expected failure.
