# K85: the default rates were too high for bytes

**Found by** the [comparison of releases](../release-0.6.0.md#what-stands-in-the-way).

**How it showed.** In the first 40% of a short run of `tiny` on bytes, the held-out loss stalled, and often rose.

**Cause.** The rates were fitted on a vocabulary of 1,024 tokens. On the same text, bytes need lower ones.

**Fix.** `compute_default_rates` limits both rates for a vocabulary below 1,024, to 0.63 times for bytes. [stable-rates.md](../stable-rates.md) has the trials. Stored runs keep their logged rates.

**Wrong guesses.** The comparison blamed the run's shortness, but runs of 1,250 steps gain too. The head's rate alone is not the cause. The same factor for wide or deep models cost up to 0.07 nats, so it is only an upper limit.

**Cost.** None was measured.

**Test.** `test_small_vocabulary_limits_both_rates` in `tests/optimization/test_defaults.py`.

**What remains.** In the emulated shape of `release.toml`, the largest rise fell from 0.84 to 0.31 nats, not to zero. K85 also names a goodput of 15 to 22% below the first version's, which the rates do not affect.
Part of that is the limit on the window: without it, one measured run had 18% more goodput and ended 0.16 nats higher.
