# A partner's zero gradients buy cheap hops (partly fixed)

**Found by** the [second review of the trust boundary](../trust-review.md#the-second-review).

**How it showed.** A node returned zero gradients to a partner, which skipped their weight gradients and passed its audits. 22 to 41 such hops were paid, and the sender lost no credit.

**Cause.** A pass of a trivial input is true and cheap, and the sender could feign a crash when its receipt was checked.

**Fix.** [No crash excuses that receipt](K11-feigned-crash.md), so the sender loses its escrow or must stay away for `audit_deadline_s`. In six simulations of `zero_gradient_pay`, with and without screens,
the partner was paid for 1 to 6 cheap hops, and the sender lost 31 to 46 credits. That strategy submits its hops and feigns no crash, so these figures are not comparable with those above.

**Dithering.** A replica scales a received gradient to unit RMS, and now adds noise of RMS `gradient_dither`, seeded by the batch, the stage and the segment. The scaling precedes the noise, so the sender's scale cannot hide it.
Zeros, constants, and a single row, column or element each gave another update for each batch. Skipping the pass is thus a forgery, which its audit convicts.
In six simulations of 12 steps without screens, skipped hops were paid in two instead of five, and their signer was flagged in two instead of none. A stored run has 0 until `admin update` sets the key.

**Cost.** 10 ms of one core for a hop of `20b`. In the convergence emulator (`tiny`, 8 stages, 120 steps, eight seeds), the held-out loss of 1.485 rose by 0.003, with a standard error of 0.004.

**What remains.** An [unsampled](K9-unsampled-forgeries.md) skip is paid like any other forgery. A partner's trivial activations still make a true pass cheap, and stay paid for [the reason of K30](K30-grants-for-false-activations.md).

**Failed attempts.** A prototype added seeded noise to each decoded tensor, so that no result could be cached. It ran one int8 hop of `tiny` with two seeds, and compared the encoded results.

| Noise | Input that still saved work |
|---|---|
| 1% of the tensor's RMS, or 1/127 of its largest value | Zeros: all three results were equal |
| A fixed 0.1% of an honest tensor's RMS | A repeated tensor times 1e8: the gradient and the update were equal |
| Any of these | An activation times 1e10: the output equalled the input |

An activation has no fixed scale, so it would need both kinds of noise and a bound on its scale. That changes the forward pass of every model, and was not built.

**Test.** `tests/verification/test_gradient_dither.py`, `tests/testbed/test_zero_gradients.py`, and `test_no_crash_excuses_the_evidence_of_an_unsubmitted_pass` in `tests/verification/test_edges.py`.
The expected failure for activations is that of K30.
