# A minority of over 40% made a round wait for its timeout (full-3)

**Found by** the fixes of [scale-1](0.6-scale-1-sole-contributor-stalls-round.md) and [scale-3](0.6-scale-3-healed-cut-awaits-timeout.md), which left it open.

**How it showed.** With 5 of 11 contributors cut off from the other workers, a save took 110 s. With 4 it took 8 s (simulated).

**Cause.** A deadline needed the pace of 60% of a phase's messages, and the replays had a short deadline only while 60% of them had passed.

**Fix.** Both need a majority, as does the round itself. That save takes 7 to 8 s.

**Cost.** A large minority needs fewer honest messages to set a fast pace. It cannot shorten a phase below the time of its bytes.

**Tests.** `test_cut_of_almost_half_of_the_contributors_delays_no_save` in `tests/testbed/test_round_waits.py`, and `test_almost_half_of_the_aggregators_cannot_make_the_replays_wait_for_their_timeout`.
The test of scale-3 needs a round that waits for a healing, which its five workers no longer cause. It now cuts off six, also from each other, with the same bound.

**What remains.** If half of a stage or more is faulty and keeps its sessions, the round waits for a healing or its timeout. That cannot be told from slow links.
