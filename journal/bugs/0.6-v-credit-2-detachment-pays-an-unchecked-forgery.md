# v-credit-2: a forger was paid for an update whose check it never answered

**Found by** a review of [the detachment of checks](0.6-K37-worker-exits-at-each-start.md).

**How it showed.** In a real lab, a new node of the last stage forged its updates, withheld a check and sent `EvidenceLost`. Shortly before the detachment, a partner sent it microbatches.
Their update was sampled and saved, and its check was never answered. The finish made its 95 credits final, and `swarmpipe check` reported the violation.

That took a screen that missed the forgery: one of five runs. With `screening = false`, both of two runs showed it.

**Cause.** The detachment waits until the work from before `EvidenceLost` is stale, but a paused node could still submit more. The new check was detached with the first one, and the update was saved afterwards, into the empty escrow that no check held.
An update that was admitted just after the detachment, and before its entry, was sampled at the low rate of a stake that the node no longer risked.

**Fix.** From `EvidenceLost` until the log has the detachment, admission refuses the node's updates as stale. An honest node is paused meanwhile, and has none.

**Cost.** None measured. No format changed.

**Tests.** `test_update_of_a_paused_node_is_not_paid_without_its_check` and the next one, in `tests/verification/test_lost_evidence.py`.
