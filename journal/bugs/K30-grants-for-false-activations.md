# A partner's false activations get grants (open)

**Found by** a [review of the trust boundary](../trust-review.md).

**How it showed.** A first-stage node signs zeros as activations and submits nothing. Its partner in the last stage claims those batches, and is paid.

**Cause.** A grant precedes every check of its path.

**Why the claimant must be paid.** It signs only true statements, and an honest last-stage node that gets the same activations signs the same ones. Voiding its pay would let any forger void an honest consumer's, against rule 1.
Refusing zeros only changes the forgery to noise or a repeated tensor. The alternative is to replay every activation before its grant, which is the end of sampling.
That such a hop can be cheap is [K19](K19-zero-gradients-buy-cheap-hops.md).

**What changed.** The signer can [no longer feign a crash](K11-feigned-crash.md) when one of those receipts is checked.

**Bound.** In four simulations of 12 steps, the signer was flagged each time:

| Screens | `audit_rate` | Forged activations | Paid to the partner |
|---|---|---|---|
| On | 0.02 | 4 | 1 |
| On | 1 | 10 | 6 |
| Off | 0.02 | 15 | 10 |
| Off | 1 | 12 | 6 |

These signers had 2 to 6 credits in escrow. One with more is sampled less often, and loses more.

**Test.** `test_claimant_is_not_paid_for_the_false_activations_of_its_unpaid_partner` in `tests/known_bugs/test_sampling_limits.py`, an expected failure.
