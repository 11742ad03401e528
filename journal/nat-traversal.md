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

## A whole swarm

`benchmarks/nat/swarm.py` runs the testbed with each worker in its own namespace. The kernel has no netem, so the
shaper supplies rates and delays, and the benchmark's relay adds the 50 ms of its detour. All runs use `tiny` on two
cores, with the relay capped at 6.9% of the total uplink (200 Mbps for the 72 workers of the reference scenario).

The first run (3 x 10 workers, 2 Mbps, 45 s) worked, but reached only 73% of the open goodput: 10,242 against 14,085
tokens/s. The relay was full, and symmetric workers earned 17 credits against 54. That run was also short, and spent a
third of its time on rebalancing, so later ones start at 8, 14 and 8 replicas.

### Wiring

| Option | Evidence | Decision |
|---|---|---|
| Leave it to load-aware routing | The router sees a successor's service time, not the relay's queue; see the table below | No |
| Add a cost to the greedy draw | Not built: open senders would have to reserve edges before the others draw, and a joiner needs particular edges freed | No |
| Swap edge ends after the draw | Keeps every degree, so in-degree still follows capacity | **Chosen** |
| Drop the relayed edges that remain | Needed where a stage has fewer open nodes than the degree; guarded by their capacity | **Chosen** |

The supervisor keeps the wiring from before the drop. Otherwise each refresh would refill the dropped edges.
Simulated share of edges that need a circuit, with kinds drawn at random:

| Replicas a stage | 6 | 10 | 14 | 30 | 169 |
|---|---|---|---|---|---|
| Drawn | 16.4% | 15.4% | 15.2% | 15.6% | 16.1% |
| After swaps | 16.4% | 12.8% | 9.8% | 3.4% | 0 |
| After swaps and drops | 10.8% | 6.7% | 4.7% | 2.0% | 0 |

Both steps together take 2 ms at 169 replicas. Measured, one run each (seed 1, 1.25 Mbps, 90 s):

| | Goodput, tokens/s | Relayed | Mean credit: open, preserving, symmetric |
|---|---|---|---|
| Open ports | 12,800 | 0 | 123 |
| NAT, plain wiring | 10,752 (84%) | 28.7 MB | 134, 107, 35 |
| NAT, swaps and drops | 12,458 (97%) | 23.9 MB | 142, 115, 114 |

Relayed bytes fell little: the relay was full before, and this placement leaves one stage a single open node.
The three alternating runs of the final version are [below](#results-of-020). Seeds 2 and 3 were repeated, because
other jobs took the cores in three of their first four runs (a worker's threads waited 0.7-1.3 s a second, against
0.2-0.5). Those gave 13,628 against 15,590 tokens/s (87%; only the NAT run was starved) and 10,695 against 11,797 (91%).

### Audits

With `--faults` (100 s, one run), three joiners behind NAT did their first backward pass within 24 s and three restarted
workers within 7 s. The referee convicted a cheater behind each kind of NAT, 7 and 11 s after its first false pass, and
no promise was violated. But about a third of the cases between relayed pairs timed out on the full relay.

For a while, a `relayed` node therefore audited only open nodes, which [let a forger choose its partner](bugs/declared-reachability-narrows-auditors.md). The
converse, giving a `relayed` subject only open auditors, was rejected: a node declares its own reachability, so a
coalition of open nodes would audit its members five times as often. Those cases still time out on a full relay (28 of
67 in the worst run), and go to another auditor and then to the referee. Wiring does accept that bias: a coalition can
raise its chance of being adjacent in the same way.

A wrong guess: one run had 53 unanswered cases, which looked like the relay. 41 were on two *open* subjects whose own
uplinks were full, and whose timed-out cases were fetched again by the next auditor.

### Registering again

Reading the session code showed that every new session repeated the probe. Behind NAT that costs its 2 s timeout on each
failover, and while the relays were down no worker, even an open one, could register again. Now an answer on the earlier
relay connection confirms the address, and without any relay the earlier contact is reused. After a change of address,
in two runs of the test, workers behind NAT registered again in 2.2-2.4 s and an open one in 4.7-4.9 s; each did a
backward pass within another 1.4 s.

## Not covered

[Later work](relay-traffic.md) adds UPnP, IPv6 and forwarders. Consumer routers, punching with link delay, and two workers behind one router, which have no LAN shortcut.
Swarms behind NAT have not run with three coordinators, with several relays or at 40 Mbps.

## Results of 0.2.0

All are measured on an AMD EPYC virtual machine shared with other load, with Python 3.11.7, OpenSSL 3.0 and uvloop.

`python -m benchmarks.nat.measure`, as root: a 40 Mbps kernel-limited uplink with a 50 ms queue and no delay, two runs.

| Uplink full of `AVERAGING` frames | Throughput | Median `CONTROL` round trip |
|---|---|---|
| 1 connection, direct or relayed | 38 Mbps | 18-20 ms |
| 4 connections, without pacing | 38 Mbps | 94 ms |
| 4 connections, paced | 37.5 Mbps | 3-4 ms |
| 4 connections, `upload_mbps=38` | 36.5 Mbps | 4 ms |
| 8 unlimited senders through a relay capped at 200 Mbps | 193 Mbps; 24-25 each | 123-132 ms |

In those runs all 288 dials between four kinds of router connected. The first call succeeded 0.1-0.6 s after a silent
partition of 3-15 s had healed, and 5.5 s after a node's public address had changed.

`python -m benchmarks.nat.swarm`, as root on two cores: 30 `tiny` workers in three stages for 120 s, with audits and
saving. Behind NAT, 21 have a port-preserving router, 3 a symmetric one and 6 are open. Uplinks are slowed to 1.25 Mbps
to fit two cores, with round trips of 50-200 ms. The relay's cap is 2.6 Mbps: the 6.9% of the total uplink that 200 Mbps
is for 72 workers at 40 Mbps. Open and NAT runs alternate.

| Seed | Open, tokens/s | NAT, tokens/s | Ratio | Relayed, of all upload |
|---|---|---|---|---|
| 1 | 16,136 | 15,718 | 97% | 28 of 441 MB |
| 2 | 15,317 | 14,541 | 95% | 38 of 444 MB |
| 3 | 16,879 | 15,898 | 94% | 30 of 449 MB |

The swarm used 1.5-1.8 cores. With other load on those cores, seeds 2 and 3 gave 87% and 91%.
The relay ran at 73-97% of its cap, and workers behind symmetric NAT earned 59-86% of the credit of those behind
port-preserving NAT. Projected: with large stages only averaging and audits use circuits, about 1.5% of all upload at
this traffic mix. That is 2.4 Gbps for 4,000 workers at 40 Mbps, so the relays' capacity must grow with the swarm.

## The rules of 0.3.0

A worker asks a relay to dial it. If that fails behind NAT, it maps its port by UPnP, with a renewed lease of 10 minutes, and
asks again. It is `open` if a dial works, `punchable` if its router preserves source ports, and `relayed` otherwise. It stays connected to
that relay, so its contact survives an address change. An outage of the relays affects only their circuits, new dials to
nodes behind NAT, and workers that start.

| Dialler | Target | Method |
|---|---|---|
| Any | `open`, behind another router | Direct |
| `open` | Not open | Reverse: the relay asks the target to dial |
| `punchable` | `punchable` | TCP simultaneous open |
| Has IPv6 | Has IPv6 | TCP simultaneous open over IPv6; the lab needs none |
| Any other pair, or for 10 minutes after a failed attempt (4.5 s) | | Circuit |

TLS is end to end in every case. A relay carries one circuit for each Mbps of its cap (100 without one), and gives further
ones between workers to random forwarders. A pair whose circuit breaks or times out gets another forwarder, and after
two failures the relay. A forwarder that an eighth of its clients report is excluded for an hour.

A `relayed` node reaches only `open` nodes directly, so the supervisor limits its other traffic:

| Traffic | Rule |
|---|---|
| Microbatches | Edges are swapped until its neighbours are `open`. Other edges are dropped if enough remain and the `open` nodes have the capacity |
| Averaging | It is not an aggregator. Its contributions and the published tiles may use circuits |
| Audits | It audits only `open` nodes. Its own auditors are any replica, so that it cannot choose them |

Traversal is tested only on Linux, behind nftables and miniupnpd routers that see no link delay; that does not predict
success on consumer routers. `python -m benchmarks.nat.topology --help` builds such routers for other experiments.

## The rules of 0.6.0

A worker asks a relay to dial it, if necessary after mapping its port by UPnP. It is `open` if that works, `punchable` if
its router preserves source ports, and `relayed` otherwise. It asks again every 20 to 30 s, another relay if its own does not answer, and registers any change.

| Pair | Connection |
|---|---|
| Either is `open` | Direct, if necessary dialled in reverse; after a failure or 2 s, as in the other rows |
| Both are `punchable`, or both have IPv6 | TCP simultaneous open |
| Any other, or after a failed attempt | A circuit through the relay or, beyond its rate, a forwarder |

TLS is always end to end. A `relayed` node is wired to `open` ones where possible, and does not aggregate. An outage of
the relays affects only their circuits and new dials to nodes behind NAT. A worker that changes to another relay keeps its session. A worker that starts during an outage registers its observed address. Traversal has been tested only
behind Linux routers with nftables and miniupnpd.
