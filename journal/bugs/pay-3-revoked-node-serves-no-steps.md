# A revoked node that restarted served no saved steps

**Found by** an independent test of the fix for [revocations](ledger-2-revocation-voids-credit.md).

**How it showed.** The referee had missed the steps of a node's open audits. The node returned after its revocation, every verdict was `unanswered`, and its 74 credits were void.

**Cause.** Without a `Welcome` it had no replica, and only a replica served checkpoints and the referee's probe.

**Fix.** Before its first session, a worker serves a referee any checkpoint file of its directory, and answers the probe. A referee still downloads a missed step only on its own route, not through the supervisor.

**Cost.** None. **Test.** `test_revoked_node_that_restarts_serves_the_steps_that_the_referee_missed`.
