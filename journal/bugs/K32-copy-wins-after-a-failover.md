# A copy of a worker's directory won just after a failover

**Found by** the design of [identities](../worker-identity.md#limit), which listed it as a limit.

**How it showed.** In the simulator, a copy that registered before the original superseded it, and the original's open audit then voided the escrow.

**Cause.** A new supervisor has no connection to the original, so it cannot ask whether that is running.

**Fix.** The supervisor [rejects a directory that lacks the evidence of an open audit](leads-5-older-directory-voids-credit.md) before it can supersede anything. A copy with all that evidence can still win, which voids nothing.

**Cost.** None beyond that fix. **Test.** `test_copy_that_starts_first_after_a_failover_does_not_displace_the_original`.
