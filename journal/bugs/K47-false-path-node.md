# A false node in a gradient's path went unpenalized

**Found by** the simulator's [outcome search](../outcome-search.md).

**How it showed.** `unknown_path_node` wasted microbatches for 7 to 9 steps or more without a penalty.

**Cause.** The appended id could be a substitute's, so the receipt alone proved nothing. Its receiver rejected it, so no update named it, and it was never
compared with the receipt that the cheater submitted.

**Fix.** A replica reports the receipt of a rejected gradient, and its supervisor forwards it like a consumed one. If the signer submitted another path for the
same inputs, that is a proven offense. Forwarding alone failed: the check of the second receipt passed whenever the cheater still had its evidence, since a replay
does not depend on the path. A cheater that submits nothing for the hop is unpaid, and is only scored like one that drops gradients.

**Cost.** One receipt in a heartbeat for each rejected sender.

**Test.** `tests/testbed/test_rejected_gradients.py`.
