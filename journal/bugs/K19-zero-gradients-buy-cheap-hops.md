# A partner's zero gradients buy cheap hops (partly fixed)

**Found by** the [second review of the trust boundary](../trust-review.md#the-second-review).

**How it showed.** A node returned zero gradients to a partner, which skipped their weight gradients and passed its audits. 22 to 41 such hops were paid, and the sender lost no credit.

**Cause.** A pass of a trivial input is true and cheap, and the sender could feign a crash when its receipt was checked.

**Fix.** [No crash excuses that receipt](K11-feigned-crash.md), so the sender loses its escrow or must stay away for `audit_deadline_s`. In six simulations of `zero_gradient_pay`, with and without screens,
the partner was paid for 1 to 6 cheap hops, and the sender lost 31 to 46 credits. That strategy submits its hops and feigns no crash, so these figures are not comparable with those above.

**What remains.** The hops before the verdict stay paid, for [the reason of K30](K30-grants-for-false-activations.md). A sender without escrow loses only its key.

**Attempts.** A prototype added seeded noise to each decoded tensor, so that no result could be cached. It ran one int8 hop of `tiny` with two seeds, and compared the encoded results.

| Noise | Input that still saved work |
|---|---|
| 1% of the tensor's RMS, or 1/127 of its largest value | Zeros: all three results were equal |
| A fixed 0.1% of an honest tensor's RMS | A repeated tensor times 1e8: the gradient and the update were equal |
| Any of these | An activation times 1e10: the output equalled the input |

This does not show that no fix exists. Both kinds of noise together with a bound on the activations' scale, or [subtractive dithering](../verification-chain.md#the-next-design-dithering), may remove the gain. Neither was built.
They change the result of every pass, and so need a new evidence format beside the stored one, and a comparison of convergence.

**Test.** `test_no_crash_excuses_the_evidence_of_an_unsubmitted_pass` in `tests/verification/test_edges.py`. The expected failure is
`test_hops_that_skipped_the_weight_gradient_of_a_zero_gradient_are_not_paid` in `tests/known_bugs/test_forged_work.py`.
