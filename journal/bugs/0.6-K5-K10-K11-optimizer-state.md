# K5, K10 and K11: optimizer state is lost, or keeps a flagged node's influence (open)

**Found by** the design. This round made no new attempt in code.

**K10, other stages' momentum.** The only state without a flagged node's microbatches is zero, and [discarding every stage's was tried](K16-flagged-influence-in-momentum.md): cheaters then cost 0.14 to 0.22 nats just by being caught, against a promised 0.02.
A narrower rule would discard them only if the verdict concerns an activation or a gradient, since no other forgery crosses a stage. But a cheater chooses what it forges, so the worst case stays, and the rule would not exclude a node that is caught for one forgery after another.
The two promises conflict as long as the optimizer has momentum. Discarding the state in every step cost 0.16 nats.

**K11, gradients on local weights with a dropped update.** Every path crosses such a replica within a round trip. The same file has the attempt: the rule would have refused all 2,137 hops of the steps after a flag, so cheaters could stop the run.

**K5, a tile whose two holders leave. Not reached.** A fix for two departures is possible, with a third copy. It would add a state's transfer for each tile that moves: about 3% of a round's bytes with 167 replicas, where every tile gets a new auditor in each step (computed).
Three departures, or a partition, would still lose it. Only a copy at the lab would not, at 1.2 GB for each stage and step. [The design](../optimizer-state.md) has the cost of a lost state.

**Tests.** `test_no_optimizer_state_keeps_a_gradient_that_crossed_a_flagged_node`, `test_gradient_whose_local_weights_held_a_dropped_update_is_not_saved` and `test_optimizer_state_survives_the_departure_of_its_aggregator_and_auditor` are expected failures.
