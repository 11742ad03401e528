# K18: a failover forgot the gradients that neighbours had consumed

**Found by** [the fix of the other order](0.6-K18-failover-forgets-commitments.md).

**How it showed.** A forger's predecessor submitted a forged gradient, the forger's supervisor failed over, and the forger then submitted the true one. Nothing was checked.

**Cause.** The consumed receipt was only in the old supervisor's memory. Even when it arrived again, the new one took every receipt from before its start for one whose evidence may be released.

**Fix.**

- A new supervisor asks that of the previous stage to repeat the gradients of the last `max_staleness` + 1 steps.
- If both have failed, the workers submit their unsaved updates again. For the saved ones, a stage record has the gradients that stayed unmatched throughout its round. An honest producer finishes before its consumer, so these are few.
- A gradient that conflicts with a newly admitted update is checked, unless the log shows that an earlier update had it.

**Cost.** One field of a stage record and of the state, and one request and its reply at each failover.

**Tests.** The last two in `tests/verification/test_edges.py`. They replace an expected failure with one supervisor that logged nothing, so that no input of its successor had the receipt. The new one has the same forgery and both supervisors.

**What remains.** Forward receipts are not repeated, since a crash can cause two of them. A gradient that reaches its producer's supervisor only after that has started the round, and whose consumer's update the same step saves, is lost if both supervisors fail before the next record.
