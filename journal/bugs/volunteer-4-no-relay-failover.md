# A worker behind NAT stayed with a dead relay

**Found by** an independent test of the volunteer's commands.

**How it showed.** With one of two relays dead, the worker showed `working` and did no hop in 90 s.

**Cause.** Only a registration repeated the discovery, which tries the other relays.

**Fix.** The discovery [repeats during the session](volunteer-6-closed-port.md). If no relay answers, the registered contact stays.

**Cost.** A change of relay restarts the worker's session.

**Test.** `test_hidden_node_changes_to_another_relay_and_keeps_its_contact_without_any`.
