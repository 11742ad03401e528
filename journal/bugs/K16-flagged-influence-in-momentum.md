# Other stages keep gradients that crossed a flagged node in their momentum (open)

**Found by** the design itself, which listed it as a limit.

**How it shows.** A node is flagged. Its own stage discards its optimizer states, but the others continue from a momentum with their saved gradients of microbatches that crossed that node.

**Cause.** A state is one sum, and so is each update in it. One node's share cannot be subtracted without computing all those hops again. With 167 replicas, every step has a microbatch of every working node, so the only clean state is zero.

**Failed attempt.** Every stage discarded its states at every flag. The emulator of `benchmarks/convergence` ran this with the production optimizer: `tiny`, 8 stages of 4 replicas and 120 steps, at the target's 15 flags an hour.

| Discarded states | Held-out loss of two seeds |
|---|---|
| The flagged node's stage | 1.569, 1.565 |
| All stages | 1.713, 1.780 |

About half of the steps then start from zero. The cheaters would cost 0.14 to 0.22 nats just by being caught, where their damage is bounded at 0.02. That is worse than the bug, so the rule was not adopted.
[An older state](../optimizer-state.md#what-a-flag-discards) was worse than none, and is not clean either.

**The bound.** The momentum loses 15% of its weight in each step. In one block tile with Gaussian gradients, one of 167 contributions was replaced by a constant pattern for 25 steps. The tile's step differed from that
without the pattern by 35% at the flag, 16% one step later, 5% after 10 steps, 0.8% after 20 and 0.2% after 40 (one seed). A rollback discards all states.

A gradient on an honest path also stands if its local weights briefly held an update that was dropped later. That gradient is a true one of true data, at weights that differ by one clipped local step. Every path crosses
such a replica within a round trip, so excluding it would discard all unsaved work at each flag. This rule was evaluated on a simulation of `20b` with 36 workers and 12 flags in one emulated hour.
In the two steps that followed a flag, it would have refused 254 of 254 and 1,883 of 1,883 saved hops. Cheaters would stop the run by being caught.

**Test.** `test_no_optimizer_state_keeps_a_gradient_that_crossed_a_flagged_node` in `tests/known_bugs/test_sampling_limits.py`, an expected failure.
