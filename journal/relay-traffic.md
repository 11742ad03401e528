# Relay traffic

## Problem

Wiring [already avoids](nat-traversal.md#wiring) relayed pairs, but averaging is all to all. A replica behind a symmetric NAT
exchanges 312 MB a step with the aggregators, of which 78% are behind NAT too. For 400 such workers and a step every
200 s, that is 3.9 Gbps (arithmetic). A nonprofit can supply about 200 Mbps.

## Options

| Option | Evidence | Decision |
|---|---|---|
| Only open workers aggregate | A fifth of 167 replicas would each upload 526 MB of published tiles a step, or 21 Mbps (arithmetic) | No |
| UPnP | A symmetric NAT is usually the provider's, which UPnP cannot open. It opens the other end of the pair instead | **Chosen**, but not enough |
| Simultaneous open over IPv6 | Needs IPv6 at both ends: 16% of pairs at 40% adoption | **Chosen**, but not enough |
| Open workers forward circuits | The only option that scales with the swarm, and it also covers punches that fail on real routers | **Chosen** |
| The ends choose their forwarder | A coalition could attract a victim's circuits and drop them | No: the relay samples it |
| miniupnpc | No wheel for Python 3.14, or for 3.13 on macOS, and volunteers have no compiler | No: async-upnp-client, imported only behind NAT |
| NAT-PMP | Not built; its Python libraries need the gateway's address, which has no portable source | No |
| The relay observes IPv6 addresses | Needs IPv6 in the lab, and a second connection | No: nodes state them, and a peer dials only `2000::/3` |

A forwarder dials nobody and sees only ciphertext, so it is not an open proxy. It can only drop or delay. The lab's own
nodes never use one, so the referee's fetch of evidence, which decides credit, cannot be cut by a volunteer.
The relay keeps the first circuits for itself, because a small run has few open workers and an idle relay.

## Measured

`benchmarks/nat/swarm.py`: two stages of 25 `tiny` workers for 120 s, with 35 behind port-preserving and 5 behind symmetric NATs.
One run each, on a machine with other load, so goodput is uncertain by about 10%. UPnP (miniupnpd) is on 40% of the
port-preserving routers, and IPv6 on 40% of all. Faults are three joiners, three kills, three restarts and two cheaters.

| Uplink | Case | Tokens/s | Circuits, of all upload | Through the relay |
|---|---|---|---|---|
| 0.75 Mbps | Open ports | 52,052 | 0 | 0 |
| | NAT, the relay carries all | 52,795 | 12.6 of 486 MB | 13.2 MB with framing |
| | NAT, forwarders | 47,110 | 10.3 of 475 MB | 0.0 |
| | The same with faults, first rule | 40,780 | 18.4 of 457 MB | 2.5 MB |
| 0.5 Mbps | Open ports | 27,776 | 0 | 0 |
| | NAT, forwarders | 29,507 | 8.4 of 324 MB | 0.0 |
| | With UPnP and IPv6 | 30,122 | 5.2 of 330 MB | 0.0 |
| | The same with faults | 26,598 | 6.6 of 324 MB | 0.0 |

UPnP and IPv6 together removed 38% of the circuits' bytes; they were not run separately. Both cheaters were flagged in each fault run.

## What went wrong

- The first rule replaced a forwarder after any timeout. Audits' fetches time out on busy uplinks whatever the path, so
  the fault run opened 340 circuits, and 13% of their bytes fell back to the relay. Now only a call that carries tensors counts.
- A failure report at first named only the pair. A stale connection closes after its successor is dialled, so the report
  would have blamed the next forwarder. It now names the forwarder.
- Expired offers were skipped but never removed, so under churn they would have filled the sample of 16 and sent circuits back to
  the relay. No run was long enough to show it. They are now removed every 10 minutes.
- Two mapped workers behind one router are both `open`, but many routers do not loop their own address back. Such a
  contact keeps its relay, and a peer with the same public address uses a circuit.
- Connections idled out after 60 s, which is shorter than a `20b` step, so 4,000 workers would have needed about 2,000
  introductions a second (arithmetic). They now last 240 s.

## Projection

4,000 workers that upload 27 Mbps each, with the measured shares of 1.6 to 2.6%, put 1.7 to 2.8 Gbps on circuits. That is
0.9 Mbps for each of 1,920 open workers with UPnP, and 3.5 Mbps for each of 800 without.

| The relays' part | Mbps |
|---|---|
| 100 circuits of its own, at 75 kbps on average | 8 |
| Fallbacks: under 0.15 of 20 MB in the last three runs | under 21 |
| Pairs that get two dishonest forwarders, at 5% and before their exclusion | 7 |
| Keepalives and introductions | 2 |

Separately, referees download each published step. Not measured: consumer routers, a dishonest forwarder in a whole swarm, and 40 Mbps uplinks.

## The 50-worker runs

`python -m benchmarks.nat.swarm --replica-counts 25 25 --upload-mbps 0.5 --relay-mbps 0.9`: 50 workers for 120 s, 70% behind
port-preserving and 10% behind symmetric kernel NATs, one run each. The relay carries only what no forwarder can.

| | Goodput of the open swarm's | Circuits' share of upload | Through the relay |
|---|---|---|---|
| IPv4 only | 106% (90% in another pair) | 2.6% | 0.0 of 8.4 MB |
| UPnP on 40% of the port-preserving routers, IPv6 on 40% of all | 108% | 1.6% | 0.0 of 5.2 MB |
| The same, with `--faults` | 96% | 2.0% | 0.0 of 6.6 MB |

[Projected](#projection) to 4,000 workers at `20b`, the lab's relays carry under 40 Mbps, and each forwarder 1 to 4 Mbps.
