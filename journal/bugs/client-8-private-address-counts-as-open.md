# Workers on the lab's network were unreachable from outside

**Found by** an independent test of the clients.

**How it showed.** A volunteer could not download the weights from workers whose private addresses the relay could dial.

**Cause.** Such a worker was `open` without a relay in its contact, and the dial of an `open` contact had no fallback.

**Fix.** An open worker whose observed address is not global keeps its relay. A dial of an open contact with a relay tries the address, and after a failure or 2 s the relay. An IPv6-only worker still cannot dial an open worker at a global IPv4 address.

**Cost.** Up to 2 s for such a dial, also between two workers behind one router that drops packets to its own address.

**Test.** `test_open_node_whose_private_address_a_peer_cannot_dial_is_reached_through_its_relay`.
