# Packet loss: parallel TCP or QUIC

All figures are measured on kernel links with 1,500-byte packets and 40 Mbps uplinks, through `benchmarks/home_links/link_emulator.c`.
Loss is random and applies in each direction. Jitter keeps packets in order. No figure is from Windows, macOS or a real modem.

## Problem

Every earlier benchmark had lossless links, on machines whose TCP defaulted to BBR. Desktops use CUBIC, whose window at a loss rate `p` is about
`1.22 / sqrt(p)` packets. At 125 ms that is 1.6 Mbps for 0.5% loss and 0.8 Mbps for 2%. A swarm of 0.3.0 kept 23% and 7% of its goodput.
Selecting BBR needs administrator rights on Linux, and is not possible for a program on Windows or macOS.

## Transports between two hosts

`python -m benchmarks.home_links.transports NAME --rtt-ms 125 125`, one run each on shared cores. The cells give 0%, 0.5% and 2% loss, the last with 30 ms of jitter.
A message's time includes its acknowledgement, and follows a second of silence.

| Transport | Mbps | Seconds for 128 KiB | Seconds for 1.5 MiB | Sender's CPU, ms a MB |
|---|---|---|---|---|
| TCP, 1 connection | 38.6 / 1.1 / 0.7 | 0.51 / 0.77 / 1.77 | 0.66 / 7.7 / 21.4 | 16-30 |
| TCP, 8 | 38.7 / 12.1 / 4.3 | 0.27 / 0.32 / 0.68 | 0.66 / 1.66 / 3.14 | 16-25 |
| TCP, 16 | 38.6 / 26.8 / 9.1 | 0.15 / 0.15 / 0.45 | 0.65 / 1.02 / 2.15 | 17-24 |
| **TCP, 32** | 38.6 / 38.4 / 19.5 | 0.15 / 0.16 / 0.56 | 0.49 / 0.76 / 1.57 | 17-21 |
| TCP, 64 | 38.7 / 38.3 / 36.0 | 0.16 / 0.16 / 0.53 | 1.19 / 1.30 / 1.40 | 18-20 |
| TCP, 1 with BBR | 36.5 / 35.6 / 30.8 | 0.15 / 0.16 / 0.32 | 0.59 / 0.64 / 0.73 | 8-10 |
| qh3 2.1, its only algorithm | 14.1 / 1.4 / 0.6 | 0.16 / 0.65 / 1.33 | 0.54 / 5.4 / 16.5 | 89-250 |
| aiopquic 0.8, BBRv3 | 37.1 / 35.8 / 24.3 | 0.15 / 0.16 / 0.32 | 0.46 / 0.58 / 1.12 | 36-59 |
| aiopquic, BBRv1 | 37.4 / 37.3 / 27.6 | 0.16 / 0.26 / 0.32 | 0.46 / 0.56 / 0.90 | 27-60 |
| aiopquic, C4 | 36.6 / 15.2 / 8.2 | 0.16 / 0.26 / 0.44 | 0.46 / 1.22 / 2.11 | 53-59 |
| pywebtransport 0.21, BBR | 37.7 / 24.5 / 19.3 | 0.16 / 0.16 / 0.32 | 0.54 / 0.66 / 0.86 | 45-78 |

QUIC helps only through BBR. With it, a message at 2% loss takes about 60% of the time that 32 TCP connections need, for two to three times the CPU time, and uses one port.
No library was usable, though:

| Library | Objection |
|---|---|
| qh3 | It has no BBR |
| aiopquic | It has no wheel for Windows, which most volunteers run, and needs Python 3.12 |
| pywebtransport | It needs Python 3.12, and its client and server each bind a socket of their own, so neither can punch a NAT |

Either of the last two would also need TCP beside it, for relays and for networks that block UDP. Parallel TCP is therefore the product's transport.
If aiopquic gains a Windows wheel, it is the better choice for short steps, where delay matters more than throughput.

## Where to split the stream

| Option | Objection |
|---|---|
| Several complete connections, one message on each | A tensor still has the rate of one connection, and each costs a handshake and 60 KiB |
| Several TLS sessions, with numbered fragments | The same costs, and one introduction through a relay for each |
| **One TLS stream, split below the encryption** | Every byte waits for all earlier ones, control messages included |

The last keeps the order and the failure rules of one connection, so nothing above the transport changed. A segment names its offset in the ciphertext,
which also makes the switch from the first socket need no marker. Segments of 2,800 bytes gave 30.8 Mbps at 2% loss, against 33.1 with 5,600.

Subflows are added only while a full socket leaves the uplink idle, and that time is divided among the stalled connections. The 160 connections of
an averaging round fill the uplink together, so they get none.

With one limit for all peers, a worker's neighbours could use every subflow. On ten machines with 2% loss, uploads to the referee then fell to 0.9 Mbps, and its checks timed out.
The first guess was that retransmitted probes had throttled the pacer, but a sender with one or two peers kept 9 and 17 Mbps with or without a filter for them.
The likelier cause is that the referee's connection had a single socket, so a quarter of the subflows is now reserved for peers that only call the worker.

## Result

[The benchmarks](../docs/benchmarks.md#home-links) have the final runs. Single earlier runs of `scenarios/home_links.toml` show what each change gave, in tokens/s:

| Version | 0% | 0.5% | 2% |
|---|---|---|---|
| 0.3.0 | 40,500 | 9,400 | 2,900 |
| The window from capacity and the links' minimum delay, one socket | 33,800 | | |
| Plus subflows and the new pacer | 32,400 | 29,000 | 18,000 |
| Plus a window that follows the delay of tensors, and time to submit before a cutoff | 42,400 | 45,500 | 24,300 |
| Plus rounds that include the replicas that stored the previous step late | | | 27,900 |

Three runs of 7682d69 alternated with those of 0.3.0, before subflows were reserved for verifiers. They kept 108%, 86% and 81% at 0.5%, and 59%, 62% and 65% at 2%, with up to 16% of hops unpaid.

At 2% the transport alone keeps about 85% of its throughput, so the swarm's remaining loss is delay. Retransmissions double the round trip and the save,
which matters with steps of two seconds. Whether it matters with the 150 s of `20b` was not measured.

## Where the delay came from

`python -m benchmarks.home_links.latency --loss-percent 2 --jitter-ms 30` sends tensors of 128 KiB at 28 Mbps to four peers. One run a row, on shared cores.

| Variant | Seconds to the reply: p50; p95 | Kept |
|---|---|---|
| Before: segments in turn, subflows while the uplink idles | 0.78; 1.59 | |
| The same with an eager rule for subflows | 0.88; 1.69 | |
| Acknowledged segments, with the old rule | 0.78; 1.97 | |
| **Acknowledged segments, and subflows in proportion to the traffic** | 0.49; 0.95 | Yes |
| Also three segments at most after a pause, [for the household](household-delay.md#second-design) | 0.56; 0.98 | Yes |
| The fourth row with overdue segments repeated | 0.46; 0.70 | No: it costs 10% of the uplink |
| The fifth row with a small packet after each segment | 0.47; 0.90 | No: one swarm run showed no gain |
| The fifth row with up to 64 subflows | 0.61; 0.99 | No: a rarely used subflow repairs its last packet only by a timeout |

Neither of the first two changes helps alone. A socket accepts bytes while it waits for a retransmission, so only acknowledgements show which subflows are idle, and they
help only if some are. `--redundancy` runs later rewrites of the two rejected variants. Subflows cost the sender 22 to 30 ms of CPU time a MB, against 17 to 24 before.

With the tensors of `20b`, eight neighbours and 0.5% loss, the first neighbours took nearly all subflows, and the p95 was 8.7 s. Reserving 32 for later ones gave 1.3 s; the final swarm runs
precede that change. With only 15 subflows, about what a limit of 200 connections leaves in a real stage, the median was 8.5 s instead of 0.8 s at the same throughput.

## Where the goodput went

Single runs at 2% loss on one 8-core machine, in tokens/s. With eight workers its lossless runs were short of CPU time, which flatters the ratio, so the later runs have six.

| Change | Workers | Goodput | Share of lossless | Unpaid |
|---|---|---|---|---|
| 4d90f5a | 8 | 19,300 | 52% | 6.4% |
| The transport above, in two versions | 8 | 28,700; 23,800 | 77%; 64% | 6.9%; 9.1% |
| A window that counts the retransmissions of both tensors, and eight subflows from the start, in three versions | 8 | 37,000; 36,600; 33,500 | 100%; 99%; 90% | 2.3 to 2.8% |
| The last of those | 6 | 26,100 | 75% | 10.1% |
| A step interval that follows the first saves at once | 6 | 25,800 | 74% | 6.2% |
| A check keeps 16 tensors in flight instead of 4, at two commits | 6 | 32,100; 27,300 | 92%; 76% | 0.9%; 5.9% |
| A subject serves four checks at a time instead of two | 6 | [Final runs](../docs/benchmarks.md#home-links) | | |

Late submissions and omitted tiles were my first guesses for the unpaid hops, and the events that I read showed neither. There were two causes. A newcomer's checks were limited by
the round trip, so their backlog excluded the node, and its waiting updates became stale. And screens raised false alarms in the first steps, which had 7 to 11 local updates instead of 4.

The rest is the start, in which the lossy swarm falls about ten seconds behind, and a window that is still slightly short. A save takes 2.6 s instead of 0.9 s, because each of
its exchanges waits for the slowest replica. A run with steps of a second therefore has a third of the steps, and a higher loss after the same time.

## The rules of 0.6.0

With the default congestion control of desktops, one TCP connection carries about 1 Mbps at 1% packet loss. When a connection has much traffic,
its two ends therefore open 8 to 32 parallel sockets, called subflows, and spread the same TLS stream over them. Subflows pass a NAT as their connection did,
without a relay, and close with it. A circuit has none. The receiver acknowledges each segment, so the sender can avoid a subflow that waits for a retransmission.
When a node runs out of subflows, it closes the connections that no longer need theirs.

Subflows count against `--max-connections`. In a stage with 160 aggregators, a limit of 200 leaves only about 20, so packet loss slows such a worker's hops more than those of others.
