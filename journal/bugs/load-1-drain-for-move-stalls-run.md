# A drain for a move stalled the run without end

**Found by** an independent test under load.

**How it showed.** Five of a stage's 13 replicas were draining for a move when the other eight were killed. The five stayed idle, and no step was saved in the next 135 s.

**Cause.** While a stage lacked hosts, the leader only considered moves without a drain, and cancelled none. A drain expires only with saved steps.

**Fix.** The leader at once cancels the drains in a stage that lacks hosts. Those in other stages [no longer block its refill](load-4-idle-hosts-block-refill.md).

**Cost.** A cancelled move drains again from the start.

**Test.** `test_drains_end_if_a_stage_needs_their_replicas` in `tests/coordinator/test_optimizer_custody.py`.
