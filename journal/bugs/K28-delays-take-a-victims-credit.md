# A coalition's delays take part of one worker's credit

**Found by** the benchmarks.

**How it showed.** With `delay_victim_paths` in `strategies_deep.toml`, the victim earns 202 credits against 269 in the calm run, and nobody is suspended. An earlier commit gave 136 against 270.

**Cause.** Each cheater delays too few of its microbatches for a suspension. The delays lower the goodput from 124 to 111 and the median credit from 231 to 214, and make the victim look slow to its predecessors.

**Failed attempt.** Routers without the penalty for a successor's observed delay gave the victim 204, and a goodput of 109 (simulated, one run). Locating a delay needs every replica's timing of each microbatch, and was not built.

A second attempt also divided a successor's open microbatches by their relative round trip, so that delayed ones do not make it look busy. The victim earned 202, against 301 in that commit's calm run.
The median credits were 208 and 229, so the victim loses mainly its advantage over its peers. It was not kept.

With [delivery weights](../delivery.md#the-victim-of-a-coalition), the victim earned 197 against 282, and the median 224 against 236.

**Test.** Not fixed; `test_victim_of_delays_keeps_most_of_its_credit` is an expected failure.
