# A stage without replicas never got new ones

**Found by** an independent test of durability.

**How it showed.** The three replicas of a stage left or paused while another stage had seven. Nobody moved, and no step was saved.

**Cause.** `plan_moves` assumed that a mover could download only from the stage's replicas, although referees serve a stalled stage. Paused replicas counted as hosts.

**Fix.** Moves no longer need a replica in the receiving stage, and while any stage works, a stage whose replicas are all idle has no hosts. If no source exists at all,
movers wait there. The delay between such moves doubles until a step is saved, so that they do not empty the other stages.

**Cost.** A stage whose replicas are all away for over two intervals, and 10 s, takes spare replicas that then lose their unsaved hops.

**Test.** `test_stage_without_a_working_replica_is_refilled` in `tests/testbed/test_stage_refills.py`. `test_nobody_moves_to_a_stage_without_a_source` asserted the fault,
and is replaced.
