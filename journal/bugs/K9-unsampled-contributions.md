# An unsampled forged contribution stays in the weights (open)

**Found by** a review of the trust boundary.

**How it shows.** A node submits true updates, and sends an aggregator other values than their sum. The tile passes its replay, since it is the true aggregate of signed inputs, and is saved.

**Why no fix exists under sampling.** The check of a contribution shows only that it is the sum of its node's updates. If every contribution were checked, the node would put the same values into an update, and
contribute their true sum. Only [a replay of every update](K9-unsampled-forgeries.md) excludes that. Forging a contribution saves no compute, so it earns nothing.

**The bound.** An aggregator clips each contribution to what its hops can produce. With `audit_rate = 0.02` and 150 contributors, the production sampler selected one node's contribution after 965 tiles on average
(200 gaps, median 724, maximum 4,204). A stage of `20b` has 960 tiles. However a node spreads its forgeries, it thus forges about one whole contribution before a sample, while a forged weight gradient lasts 48 updates.
In simulations with 4 replicas and 8 tiles, `bad_contribution` was flagged after 13 to 27 steps, in all of six seeds.

**Test.** `test_no_forged_contribution_is_saved` in `tests/known_bugs/test_sampling_limits.py`, an expected failure.
