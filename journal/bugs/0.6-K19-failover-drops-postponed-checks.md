# K19: a failover dropped the checks that waited for absent nodes

**Found by** the author of those checks, and again by a design review (its defect 8).

**How it showed.** A node whose sampled contribution, tile or unmatched pass was drawn after it had left returned unchecked after a failover, and was paid. Without a failover, the checks of nodes that never returned stayed in memory.

**Cause.** `CheckLog` kept those checks only in memory, because an open check holds the escrow.

**Fix.** The event `CheckPostponed` puts them in the node's balance without a hold. Whichever supervisor has the node's next session opens them before it releases any evidence. After a restore that has lost entries they stay closed, because the lost entries may have released their evidence.

**Cost.** One more event for each such check, with a tile's list of updates. A departed node's events stay in its encoded row, which no step reads.

**Test.** `test_check_of_an_absent_node_holds_nothing_and_outlasts_a_failover` in `tests/verification/test_obligations.py`. An older test took "no event" for "no hold"; it now records the events and asks the ledger.

**What remains.** A forger that never returns is not flagged unless an auditor has its evidence, since a flag needs a replay. If it left before its statement was drawn, its escrow becomes final, and the finish checks only connected workers. Holding the escrow of every absent node with a drawn statement would hold that of most crashed volunteers; [held-checks](../held-checks.md) has that decision.
