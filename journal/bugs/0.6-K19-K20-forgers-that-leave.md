# K19 and K20: a forger is never flagged if it, or its unpaid partner, leaves (open)

**Found by** the design, and by the second review of the trust boundary. This round made no new attempt in code; [a failover no longer drops such checks](0.6-K19-failover-drops-postponed-checks.md).

**K19: no fix exists within the promises.** Take two runs. In one, an honest worker submits an update and loses its power for good. In the other, a forger submits a false one and leaves.
The lab holds a header with a hash in both, and no inputs to replay. Flagging both breaks "no framing", and holding both credits for ever takes an honest worker's pay.
Only a copy of every update's evidence at the lab would separate them, which is about 400 GB a day from each worker.

**K20: likewise.** Only the partner has the forger's receipt, so the lab holds the same messages as if the partner had forged a true input itself. [The earlier file](K14-adjacent-colluders-outlast-tracing.md) has the argument, and an attempt that failed.

**Tests.** `test_forger_that_leaves_before_any_check_gets_no_final_credit` and `test_forger_behind_an_offline_partner_is_flagged` are expected failures.
