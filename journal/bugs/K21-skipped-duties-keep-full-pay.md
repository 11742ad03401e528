# Skipping local updates and screens keeps full pay (open)

**Found by** the [second review of the trust boundary](../trust-review.md#the-second-review).

**How it showed.** A simulated worker computed all passes with the saved weights, and passed every screen unseen. It lost no credit and no duty.

**Cause.** Only hops and audits are paid, and its hops are true.

**Why no rule can void that pay.** Each saving has a form that an honest worker produces too.

- A worker loads an update only once its admission has arrived, and the lab cannot prove when that was. With late admissions, its receipts are those of the skipper.
- A witness would expose an unseen pass of a screen. The skipper would then report `deferred`, as an honest screener does that lacks the time or the weights.

A fine would therefore break rule 1, and a suspension from an unpaid duty is what the skipper wants.

**Failed attempts at a price.** Two rules were evaluated on the receipts of simulated swarms of 8 workers, over 20 steps.

| Paid for | Result |
|---|---|
| Each hop whose weights have an offset | Honest workers had one in 95 to 98% of their hops. So did a skipper, in 95%, by loading its updates only with each saved step: 21 loads instead of 50 to 56 |
| Each distinct offset | The receipts showed 54 to 94% of an honest worker's loads, and 90% of that skipper's. A price below a machine's cost leaves the gain. One above it pays most for one hop on each offset. That cost differs between machines, so no price is right |

A screen uses its screener's local weights, which nobody else has, so a second screener cannot confirm its witness. A price for screens would thus pay the unseen passes too.

**Bound.** All work on local updates and screens, including the encoding of updates that nobody can skip, took 5.9% of the compute of the passes in a real swarm of six `tiny` workers (25 s).
It took 5.5% in three simulated steps with the costs of `20b`. A skipper gains at most that.

**Test.** `test_worker_that_skips_local_updates_and_screens_loses_credit` in `tests/known_bugs/test_sampling_limits.py`, an expected failure.
