# Colluders can outlast the tracing of sources (partly fixed)

**Found by** the second review of the trust boundary.

**Four adjacent colluders: not reproduced.** In a simulated swarm of five stages with steps of 2 s, a first-stage node sent zero activations through three partners that submitted
nothing. The partners disclosed their sources at once, after 1.5 s or after 8 s. Each time the forger was flagged within 40 s, after 6 to 8 forgeries, some of which were saved.

**A partner that conceals its sources: fixed.** It stayed online, disclosed nothing, and passed the check that this caused. The verifier downloaded the forged receipt, and discarded it. The partner was
suspended, and the forger was flagged in none of six simulated runs. A verdict now returns the sources, which are matched like disclosed ones, and the forger was flagged within 30 s in four of the six.
The forger's evidence is kept for only two more steps, which were 2 s each. The cost is two receipts in each report on a pass.

**An offline partner: open.** If the partner goes offline, nobody discloses the forged receipt. With a departure 1.5, 3 and 5 s after the first forgery, later stages saved 2 of 3, 4 of 4 and 7 of 7
forged batches, and nobody was flagged. The forgeries ended with the departure. When the partner returned after 3 s and they continued, the forger was flagged.

**Failed attempt.** An absent node with an unmatched receipt was made a suspect. That saved 2, 4 and 5 of the same batches, because the partner can leave after the save. It would also make the
consumers of every honest crash stale.

**Why no flag is possible.** Only the partner has the forger's receipt. Without it, the lab holds the same messages as if an honest node had sent a true value to a partner that then forged and left, so
a flag would allow framing. Forwarding all earlier receipts with each activation would only move the forgery to the partner, whose absence proves nothing. What remains is
[an unsampled forgery](K9-unsampled-forgeries.md).

**Test.** `test_pass_that_is_never_submitted_cannot_conceal_the_receipt_that_it_consumed` in `tests/verification/test_edges.py`, and `tests/testbed/test_concealed_sources.py`.
`test_forger_behind_an_offline_partner_is_flagged` in `tests/known_bugs/test_sampling_limits.py` is an expected failure.
