# Replicas that could not dial the referee never got a step that only it had

**Found by** an independent test of the clients.

**How it showed.** The referee's port refused the workers. A stage's three holders drained, and three new workers stayed at 0% of their download for 120 s.

**Cause.** The supervisor forwarded only the weights of a rollback.

**Fix.** [The same rule](load-2-rollback-skips-proxy.md) now covers the snapshots and updates of a stage's recent steps. The supervisor serves only that stage's members, one request of each at a time, and only while it
lists the referees as sources, as when the stage is paused. On real processes, saving then resumed.

**Cost.** A supervisor carries the stage to each such replica until three hosts have it. Not measured. It forwards only a referee's copy, not a worker's.

**Test.** `tests/testbed/test_weights_proxy.py`.
