# A revoked key took all work from its account's honest nodes

**Found by** an independent test of the trust boundary.

**How it showed.** A revoked node sent one malformed `Heartbeat` a second. The owner's new node did 0 hops in 35 steps instead of about 300, because the account was barred for 4,096 steps.

**Cause.** Any node of the log could be penalized, and a repeated penalty covers the account.

**Fix.** An excluded node's messages are refused before they are decoded ([trust-4](trust-4-excluded-node-reads-weights.md)), and `OffenseTracker.record_offense` ignores such a node, which also covers
its signed statements that others report. The penalties of a revoked node no longer cover its account or raise the level of a later one, so a revocation also ends what a leaked invite
caused before it. The suspension after a flag stays.

**Cost.** None. The stored penalties are unchanged, and only their reading depends on the revocation.

**Test.** `tests/coordinator/test_revoked_offenses.py`.
