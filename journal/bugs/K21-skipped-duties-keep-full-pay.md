# Skipping local updates and screens keeps full pay (open)

**Found by** the [second review of the trust boundary](../trust-review.md#the-second-review).

**How it showed.** A simulated worker computed all passes with the saved weights, and passed every screen unseen. It lost no credit and no duty.

**Cause.** Only hops and audits are paid, and its hops are true.

**Why no rule can void that pay.** Each saving has a form that an honest worker produces too.

- A worker loads an update only once its admission has arrived, and the lab cannot prove when that was. With late admissions, its receipts are those of the skipper.
- A witness would expose an unseen pass of a screen. The skipper would then report `deferred`, as an honest screener does that lacks the time or the weights.

A fine would therefore break rule 1, and a suspension from an unpaid duty is what the skipper wants. Separate prices for these duties would be a new pay scheme, and were not tried.

**Bound.** All work on local updates and screens, including the encoding of updates that nobody can skip, took 5.9% of the compute of the passes in a real swarm of six `tiny` workers (25 s).
It took 5.5% in three simulated steps with the costs of `20b`. A skipper gains at most that.

**Test.** `test_worker_that_skips_local_updates_and_screens_loses_credit` in `tests/known_bugs/test_sampling_limits.py`, an expected failure.
