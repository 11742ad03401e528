# Workers on the lab's network were unreachable from outside

**Found by** an independent test of the clients.

**How it showed.** A volunteer could not download the weights from workers whose private addresses the relay could dial.

**Cause.** Such a worker was `open` without a relay in its contact, and the dial of an `open` contact had no fallback.

**Fix.** Every open worker keeps its relay. A dial of an open contact with a relay tries the address, and after a failure or 2 s the relay. That also serves an IPv6-only worker that dials an IPv4 address; the test has a closed port in place of such a network.

**Cost.** Up to 2 s for such a dial, also between two workers behind one router that drops packets to its own address. An open worker starts a new session when it changes its relay.

**Test.** `test_open_node_whose_private_address_a_peer_cannot_dial_is_reached_through_its_relay` and `test_peer_without_a_route_to_a_global_address_reaches_it_through_a_relay`.
