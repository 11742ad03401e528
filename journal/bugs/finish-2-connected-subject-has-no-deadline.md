# After the loss of most workers, a connected subject had no deadline

**Found by** a review of the fix of load-6, which caused it, and reproduced with a scripted supervisor.

**How it showed.** Half of the swarm had vanished within 16 steps of a finish. A worker that sent heartbeats and no evidence kept its check open for three times the settlement's deadline, when the test ended.

**Cause.** The possible outage stopped every deadline, also that of a worker which the lab reached.

**Fix.** Time then counts while the subject's heartbeats arrive and the referee requests its evidence only over that session. Timeouts on the referee's direct route do not count,
since the outage can include it. For absent subjects, `status` now names the step of whose workers half are unreachable.

**Cost.** None.

**Test.** `tests/verification/test_deadlines_in_an_outage.py`.
