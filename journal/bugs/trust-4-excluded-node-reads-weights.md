# Revoked and flagged nodes kept getting the weights and the workers' addresses

**Found by** an independent test of the trust boundary.

**How it showed.** Twelve steps after its exclusion, a node got all six addresses and the complete weights of both stages.

**Cause.** Each handler checked only the sender's role. Workers knew only recent flags, and relays knew of no exclusion and no retired key.

**Fix.** Every endpoint has an `AccessList`, which `Connection.accept_frame` checks before any handler. An excluded worker may send five messages, which keep it reachable for its open
audits. The lab's processes derive the list from the log before they listen, which also ends the time in which a restarted coordinator served a retired key. Supervisors send it to their workers, and coordinators to the relays.

**What remains.** A node applies an exclusion only once it has heard of it: a restarted relay within a second, and a process that was down during the exclusion when it has read that entry.

**Cost.** Protocol: a new message, and a field of `Welcome` with 4 bytes for each excluded node. Each coordinator keeps a connection to each relay, and sends it the list every second.

**Test.** `tests/cli/test_excluded_senders.py` sends every message type as an anonymous, revoked, flagged and retired sender to every kind of node.
