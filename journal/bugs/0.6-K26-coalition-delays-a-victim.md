# K26: colluders that delay one worker's gradients take part of its credit (open)

**Found by** the benchmarks. It was **not reached** in this round: no run and no new attempt. [Three earlier ones](K28-delays-take-a-victims-credit.md) failed.

The test of a pair's paths, which [found a coalition that drops gradients](0.6-K27-coalition-takes-a-victims-credit.md), would see only the delays that count as failures. Hiding a path from its later stages would cover both bugs, except among the victim's neighbours, and was not built.

**Test.** `test_victim_of_delays_keeps_most_of_its_credit`, an expected failure.
