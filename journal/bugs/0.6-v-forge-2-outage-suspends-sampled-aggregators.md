# v-forge-2: an outage suspended the aggregators whose sums were sampled

**Found by** an independent review of [K13](0.6-K13-shifted-sum-is-never-found.md), whose fix caused it. No release had it.

**How it showed.** Five of twelve real workers crashed together while their proofs were pending, at `audit_rate = 0.2`. In each of five such outages, one to three of them lost their duty for not proving an exact sum.

**Cause.** That suspension was recorded with the omission of the tiles. It thus bypassed the round's rule that an outage, or the failure of most aggregators, costs no duty at once.

**Fix.** The round records it under that rule. A departure or a reported cut still excuses nothing, since a forger can feign both.

**Cost.** A forger that is sampled during a real outage loses its tiles, and its duty only after repeated failures.

**Test.** `test_aggregator_that_leaves_before_its_exact_sum_is_suspended_unless_many_do` in `tests/coordinator/test_round_outages.py`.
