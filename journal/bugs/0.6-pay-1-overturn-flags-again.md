# pay-1: after an overturn, a pass from before the flag flagged the node again

**Found by** an independent test of checks, flags and pay.

**How it showed.** Seconds after an overturned node registered, a replay of one of its old passes flagged it, and voided the restored credit.

**Cause.** The next stage had submitted passes that the dismissed node never did. Their checks waited in the supervisor's memory for the node's return, and neither the flag nor the overturn removed them.

**Fix.** Postponed checks are in the ledger (K19), where a flag closes them like open ones and a flagged node gets none. Each is compared with the node's overturned flag when it opens. That comparison now covers tiles and contributions, by the step of their round.

**Cost.** None beyond that of K19.

**Test.** `test_check_that_waited_for_a_dismissed_node_does_not_open_after_the_overturn` in `tests/coordinator/test_overturn.py`.
