# Colluders can outlast the tracing of sources (open)

**Found by** the second review of the trust boundary.

**Four adjacent colluders: not reproduced.** In a simulated swarm of five stages with steps of 2 s, a first-stage node sent zero activations through three partners that submitted
nothing. The partners disclosed their sources at once, after 1.5 s or after 8 s. Each time the forger was flagged within 40 s, after 6 to 8 forgeries, some of which were saved.

**An offline signer: reproduced.** If the partner that consumed the forgery goes offline, nobody discloses the forged receipt. A later stage saves its hop on that value, and the forger is
never flagged. No fix was tried.

**Test.** `test_forger_behind_an_offline_partner_is_flagged` in `tests/known_bugs/test_sampling_limits.py`, an expected failure.
