# NAT traversal

## Problem

Most volunteers accept no inbound connection. Relaying everyone is not affordable: 4,000 uplinks of 40 Mbps are 160 Gbps.

## Options

| Option | Evidence | Decision |
|---|---|---|
| QUIC with UDP punching | aioquic costs 4,540 µs per 64 KB against about 120; UDP and TCP punching both succeeded 20 of 20 times behind port-preserving routers and 0 of 20 behind symmetric ones | No |
| iroh | Not run: its port-mapping probes cannot be turned off from Python, and no relay binary is packaged | No |
| Punch from the listening port | Needs `SO_REUSEPORT`, and races with the listener | No |
| Punch from a new port for each attempt | The router preserves ports, so the public port is known without asking | **Chosen** |
| Circuits multiplexed on the relay connection | Needs its own flow control, and one slow peer would delay the others | No |
| One TCP connection for each end of a circuit | The kernel gives backpressure, and the usual handshake runs over it | **Chosen** |

The relay supplies both addresses as it observes them, at the time of the dial. A request therefore cannot make a node
dial a third party, and a contact stays valid when its node's address changes. Relays are not trusted with anything
else: the dialler verifies the peer's certificate through the circuit.

## Measured

`benchmarks/nat/measure.py`, two runs of nine dials a cell, in namespaces without link delay. Cells count relayed
connections out of 18; every dial connected. A "rejecting" router preserves ports but resets an unsolicited SYN.

| Dialler \ target | Open | Preserving | Symmetric | Rejecting |
|---|---|---|---|---|
| Open | 0 | 0 | 0 | 0 |
| Preserving | 0 | 0 | 18 | 9 |
| Symmetric | 0 | 18 | 18 | 18 |
| Rejecting | 0 | 11 | 18 | 18 |

Dials took 3-7 ms at the median, except from a rejecting to a preserving router, where a failed punch is silent and
costs its 4.5 s timeout. Idle connections close after a minute, so that would recur; a pair now skips the punch for ten
minutes after a failure. Punches through rejecting routers succeed only when the two SYNs cross, which is a race here.

With 70% of workers behind preserving routers and 10% behind symmetric ones, 15% of random pairs need a circuit
(arithmetic: 2 x 0.7 x 0.1 + 0.1 x 0.1), so wiring should avoid those pairs.

A relay capped at 200 Mbps carried 193 Mbps of ciphertext, 24.0-24.8 for each of eight circuits. A `CONTROL` call on a
saturated circuit took 123-132 ms: the relay sees only ciphertext and cannot reorder its receive buffer, so that buffer
is limited to 256 KiB under a cap.

## What went wrong

One benchmark dial timed out after both a punch and a circuit had failed. The guesses were SYN loss on the full uplink
and an overflowing neighbour table; 700 further dials on one topology all succeeded. Rebuilding the topology in a loop
reproduced it, and the router's neighbour entry showed the cause: a Linux bridge takes the MAC address of its lowest port,
so adding a home could cut the earlier ones off from the relay. The bridge now has a fixed address.

## Not covered

Consumer routers, IPv6, punching with link delay, and two workers behind one router, which have no LAN shortcut.
