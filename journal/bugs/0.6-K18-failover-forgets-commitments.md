# K18: a failover forgot the receipts that saved updates had committed to

**Found by** a review of the checks of 0.6.0, which left it as a known issue.

**How it showed.** A forger sent its neighbour one gradient and submitted another. If the supervisor failed over between the saved update and the neighbour's report, the forged one was never checked.

**Cause.** The table of commitments was only in memory. A new supervisor could not tell a conflict from an honest receipt, whose evidence may have been released.

**Fix.** Each stage record has the first 8 bytes of the id of every newly committed gradient, with the steps that tell a second gradient from a crash. The state keeps those of the last `max_staleness` + 3 steps, and a new supervisor starts from them.

**Not chosen.** Checking every such receipt would hold the credit of honest nodes. Forward receipts are omitted, because a crash can cause two of them, and only a second gradient is checked across a failover.

**Cost.** 18 bytes of the record for each hop (measured on a made-up stage of 167 replicas with 8 hops each), which is 24 KB for that stage's step.

**Tests.** `test_receipt_that_conflicts_with_a_saved_update_is_checked`, moved unchanged to `tests/verification/test_edges.py`, and the next one there for honest nodes.

[The other order](0.6-K18-failover-forgets-consumed-receipts.md) was fixed later.
