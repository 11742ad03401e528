# Honest slow uplinks were unpaid and suspended

**Found by** the developers, in a simulation with six slow workers among 40.

**How it showed.** They were suspended ten times in 48 steps.

**Cause.** A slow uplink was excused only while it delivered half of its contribution. Below that, its hops were partly saved but earned nothing, and counted as failures.

**Fix.** An uplink under 70% of the median is excused if it delivers a tile to any other aggregator. `NodeWork.has_slow_uplink` records that, and the ledger pays the delivered share. Earlier records lack the field and keep their amounts.
A worker that delivers no tile is still suspended, since none of its work can be saved. The effects of packet loss on newcomers were not examined.

**Cost.** The batches of such a worker reach only part of its stage's weights. A worker can falsely report a slow uplink and withhold most tiles without a suspension, but loses their pay.

**Tests.** `test_honest_uplink_that_delivers_a_third_of_its_contribution_keeps_its_wiring`, `test_report_of_a_slow_uplink_does_not_excuse_a_contributor_that_delivers_nothing` and `test_slow_uplink_earns_in_proportion_also_for_under_half_of_its_contribution`.
