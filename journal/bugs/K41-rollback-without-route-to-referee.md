# An accepted rollback stopped all saves while the workers reached no referee

**Found by** an independent check of 0.4.0, which measured gaps of 37 and 58 s.

**How it showed.** Nothing was saved until the link returned or the operator cancelled the rollback.

**Cause.** The leader accepts a rollback if it reaches the referees' copy, but the replicas could download that copy only over their own route to a referee.
A restore and `initial_weights` use the same round.

**Fix.** A replica whose download fails while it has no connection to a referee also asks its supervisor, which forwards the request. The supervisor serves only the
round's eight seeds, only the round's weights, and one request of each at a time. If it reaches no referee either, the run still waits, and `status` says so.

That rule was later [widened](load-2-rollback-skips-proxy.md), also [to every step](edge-4-joiners-reach-no-referee.md).

**Rejected.** Cancelling the rollback after a timeout: the run would train on weights that the operator has rejected.

**Cost.** During such an outage, a supervisor carries up to eight copies of its stage. Referees accept `FetchChunks` from coordinators. Speed was not measured.

**Test.** `test_run_saves_after_a_rollback_although_the_workers_reach_no_referee` in `tests/testbed/test_lifecycle_stalls.py`.
