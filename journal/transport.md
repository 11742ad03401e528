# Transport

Figures are measured on a shared AMD EPYC virtual machine at a load average near 30; repeated timings varied by 40%.

## Problem

A worker gets 1/8 of a core and 60 MiB in the 4,000-worker test, with 20-200 connections and frames of 50-100 KB.
A coordinator holds up to 4,000 connections. Heartbeats must pass an uplink that is full of tensors.

## Library

An earlier survey on loopback, one core a side:

| Option | CPU µs per 64 KB, receiver | Small calls per core-second | KiB a used connection | Objection |
|---|---|---|---|---|
| uvloop, TLS 1.3 | 103-144 | 62-77k | 187 | memory |
| asyncio, TLS 1.3 | 123-154 | 38-55k | 377 | memory |
| ZeroMQ CURVE | 124-153 | 15-17k | 32 | hangs after a fork with an inherited context |
| gRPC | 217-269 | 5k | 81 | 20 threads, hangs after a fork, rejects Ed25519 |
| py-libp2p | 581-714 | 2k | not measured | CPU |
| aioquic | 4,540 | 3.6k | 65 | CPU |

We use uvloop's plain TCP and drive `ssl.MemoryBIO` ourselves. `benchmarks/transport_cost.py` keeps a minimal protocol
on uvloop's TLS as the baseline. With 1,000 connections, three alternating runs, at the server:

| | uvloop TLS, no features | Our endpoint |
|---|---|---|
| KiB a connection after a 64 KB frame | 175-197 | 58-65 |
| µs a 64 KB call, first on its connection | 190-221 | 142-150 |
| µs a 64 KB call, later | 72-97 | 114-129 |
| µs a 100-byte call | 30-58 | 29-36 |

A `MemoryBIO` never shrinks, so it is given one TLS record at a time. At 200 connections that is 12 MiB instead of 37.
It costs about 35 µs a warm frame, including fragmentation and decoding: 0.3% of a core at 40 Mbps. It also lets the
shaper work on ciphertext, and lets either end of a punched or relayed socket be the TLS server.
With 4,000 connections the server used 31 KiB each after small calls, and 34 µs a call.

## Handshake cost

A handshake first took 5-6 ms on each side. The wrong guess was OpenSSL 3.0's slow certificate parser: omitting the
CA certificate from the server's chain, by switching contexts in mid-handshake, gained only 4-25% and was dropped.
A profile showed 57% in `EC_POINT_mul`, which an Ed25519 handshake should not need. The machine's OpenSSL configuration
listed P-384 first.

| Key exchange | Both sides together, in memory |
|---|---|
| P-384 (system default) | 7.2-9.8 ms |
| P-256 (chosen) | 3.0 ms |
| X25519 | 2.7 ms |

P-256 was chosen because `set_ecdh_curve` accepts it with older OpenSSL versions too. Fixing one group also rules out
the hybrid post-quantum groups of newer versions.

## Bursts of dials

After a failover every worker dials at once. With 2,000 simultaneous ClientHello messages the server's loop did not run
timers for 8.2 s, longer than every liveness timeout. Answering them for at most 20 ms an iteration cut that to 0.08 s.
With P-256 the two figures were 0.44 s and 0.03 s in one run. Clients that have given up are skipped.

## Priorities on a real link

Median `CONTROL` round trip on a full 40 Mbps `tbf` uplink with a 50 ms queue (`benchmarks/nat/measure.py`, 3-4 runs):

| Option | Round trip | Throughput |
|---|---|---|
| Fragments only, 1 connection | 154-194 ms | 38 Mbps |
| Plus `TCP_NOTSENT_LOWAT` of 32 KiB | 18-22 ms | 38 Mbps |
| The same with 4 connections | 79-97 ms | 38 Mbps |
| Plus a cap 5% below the link | 4 ms | 36.5 Mbps |

Several connections fill the router's queue, which no socket option reaches. A cap fixes that but needs the rate.

## Finding the rate

On kernel-shaped links without `upload_mbps`, a microbatch's round trip was 1.6-1.7 s instead of 1.1 s. Measured with
`benchmarks/kernel_links.sh`, `entropy_coding = false` so that the links are full, BBR, 13 cores, one run a row:

| Version | Seconds | Median round trip | Steady tokens/s | Final loss |
|---|---|---|---|---|
| No pacing | 60 | 1.61 s | 36,472 | 1.755 |
| Pacing when every connection's round trip is 25 ms above its minimum | 60 | 1.52 s | 38,229 | 1.720 |
| Plus the sockets' unsent bytes as part of the queue | 60 | 1.38 s | 36,830 | 1.642 |
| **Plus probing only while the link delivers the rate** | 60 | **1.35 s** | 37,348 | **1.619** |
| Control: the second row again | 40 | 1.60 s | 34,890 | 2.057 |
| Control: a fixed rate of 39 Mbps | 40 | 1.15 s | 33,890 | 1.934 |

- **Wrong guess: the queue is in the router.** The first pacer cut the `CONTROL` round trip of four connections from
  83-97 ms to 7-10 ms in `benchmarks/nat/measure.py`, yet a log showed that it never engaged in the swarm; its row above
  is noise. There the shaper is on the sender's own interface, the round trips rose by only 10-20 ms, and 300 KB waited
  in eight sockets. The kernel served them in turn, so each tensor took eight times its transmission time, and the
  first stage's window did not see that wait.
- **Probing ran away.** Congestion needs four consecutive samples, and bursts kept resetting the count while the gain
  doubled, up to 116 Mbps on a 40 Mbps link. The rate now rises only while the acknowledgements keep up with it.
- A delay-based sender yields to any flow that fills the router's queue. So a queue that a 12% cut does not drain in
  4 s suspends pacing for 30 s. That case, and a changing rate, are tested only against a fluid model.
- Pacing recovers about half of what a configured rate does. It overshoots by design, and takes seconds to engage.

With the default, entropy-coded tensors the same 13 cores are nearly the limit too. Three alternating pairs of 60 s:

| | Steady tokens/s | Median round trip | Final loss |
|---|---|---|---|
| **Pacing** | 45,550; 52,337; 47,619 | 1.06; 1.05; 1.05 s | 1.443; 1.438; 1.468 |
| None | 47,396; 51,234; 54,161 | 1.08; 1.15; 1.16 s | 1.460; 1.491; 1.504 |

Pacing costs about 5% of the goodput, within a large spread, and ends 0.035 nats lower at equal time.

## Detecting a dead connection

After a partition, TCP waits for its next retransmission, which can be as far away as the partition was long.
Heartbeats on every connection would cost a timer and two messages each. Instead one sweep a second acknowledges data
that has had no answer for two sweeps, so quick calls add no traffic. A sender that hears nothing dials again after five
sweeps and closes after twelve; in between, the old connection may still recover, so a slow peer loses no call.
Sweeps are counted instead of seconds, so a node that wakes from suspension does not drop its peers at once.
Calls resumed at most 3.8 s after shaped partitions of 1-20 s; the remainder is the SYN backoff of the new dial.

## Mistakes found on the way

- The first way to keep handler order held later messages in a queue, and released one for each loop iteration. Review
  showed that a busy loop would drain it too slowly and that a peer could grow it without bound. Later synchronous
  handlers now go through the loop's own ready queue.
- Cancelling a frame did not first advance the virtual clock, so the next frame was backdated by up to 25 ms.
  A test with a simulated clock found it.

## Results of 0.2.0

All are measured on an AMD EPYC virtual machine shared with other load, with Python 3.11.7, OpenSSL 3.0 and uvloop.

`taskset -c 0,1 python -m benchmarks.transport_cost`: 1,000 connections, range of three runs.

| Operation | Server CPU | Client CPU | Server memory a connection |
|---|---|---|---|
| Handshake | 1.2-1.5 ms | 1.2-1.7 ms | 36-44 KiB |
| Call with 100 bytes | 29-36 µs | 42-47 µs | 36-44 KiB |
| Call with 64 KB | 114-129 µs | 108-157 µs | 58-65 KiB |
| Call with 100 bytes, shaped | 64-83 µs | 82-105 µs | 54-56 KiB |
| Call with 64 KB, shaped, core otherwise idle | 0.7-1.0 ms | 0.9-1.4 ms | 72-73 KiB |

## The transport of 0.3.0

### Calls

```python
endpoint = Endpoint(Credentials.load(directory), upload_mbps=38)
endpoint.register(FetchChunks, handle_fetch, roles=["worker"], reply_priority=Priority.BULK)
port = await endpoint.listen("0.0.0.0", 0)
contact = await endpoint.discover_contact(port, relays, advertised_host)
reply = await endpoint.call(peer_contact, request, Chunks, timeout_s=10)
```

The receiver checks a message's name, size and sender role from its header, before it stores or decodes the body.
Handlers start in arrival order. Messages of one priority on one connection arrive in order, at most once.
Every failure of a call is an `UnavailableError`. Three subclasses say more: `RefusedError` (the peer answered with an
error), `CallTimeoutError` (the peer may still have processed it) and `IncompatiblePeerError` (another version or run).

### Priorities

One queue serves all of a node's connections, in fragments of at most 16 KiB. The order is `CONTROL`, `URGENT_TENSOR`
(of long passes), `AVERAGING`, `URGENT_FETCH` (screens, disputes, published updates), `TENSOR`, `BULK` and `IDLE`.
`URGENT_FETCH` and `BULK` each get one byte for every two of the priorities between `CONTROL` and their own, but
`BULK` only one for every 16 while `AVERAGING` waits. `TENSOR` gets one for every two that `URGENT_FETCH` sends while nothing higher waits. In `URGENT_FETCH` and `BULK`,
connections take turns; other frames of one priority leave first in, first out.
The frames of a peer that does not read are set aside. A request that times out or is cancelled leaves the queue.

Priorities hold across peers only while the queue stays in the node, instead of in its sockets and the router. That needs
the uplink's rate:

| Source of the rate | Behaviour |
|---|---|
| `upload_mbps` | A fixed limit. Set it about 5% below the uplink's rate, or lower to leave room for other traffic |
| Pacing, for workers on Linux | After 1 s with over 35 ms of queue on several connections, the worker sends at 98% of the acknowledged rate, and probes for more |
| Neither | Priorities hold within each connection, and TCP shares the uplink between peers |

Pacing stops for 30 s if the queue outlasts it by 4 s, because that queue belongs to other traffic.

### Connection lifetime

| Event | Result |
|---|---|
| Idle for 240 s, or least recently used beyond `max_connections` | Both ends finish their calls, then close; `is_retiring` is true |
| Both nodes dial at once | Both connections work; one idles out |
| The peer restarts, or its contact has a new address | The new connection supersedes the old one |
| Data is unacknowledged for 4-5 s, or for 2-3 s after a call timed out | The next call dials again |
| Data is unacknowledged for 11-12 s | The connection closes |

## The rules of 0.6.0

### Exclusion

Certificates do not expire. Instead, every node has the **access list**: the flagged and revoked workers, and the lab's retired keys. Coordinators,
supervisor hosts and referees derive it from the log. A worker gets it from its supervisor in each session and at each change, and a relay from the coordinators every second.

The endpoint checks the list before any handler runs. A retired key gets no connection. A flagged or revoked worker may register, which tells it of its exclusion,
ask for its credit and stay reachable, and it may reply, so that it can serve the evidence of its open audits. Every other message is refused, and a relay gives it no circuit to
another worker and no traffic to forward. Its ledger and appeal requests are signed, and need no certificate. So is the request to join, by the key that it names.

### Time

A node charges the time that its event loop spends on decrypting, forwarding and handling a peer's bytes to that peer, on any number of connections.
Beyond a share, the peer's input waits and TCP slows it down. The peer that has used the least is served first, in turns of about 5 ms.

| Peers | Each | Together |
|---|---|---|
| Without a certificate, and inbound handshakes | 25% for an IPv4 address or an IPv6 /64, after a burst of 1 s | 50% |
| Workers | 33%, after a burst of 1 s | 80% |
| The lab's processes and commands | 50%, after a burst of 5 s | No limit |

A connection without a certificate closes when more than 64 KiB of its input wait. A node that cannot keep up with its dials finishes the handshakes that it has begun, and then answers the newest.
A joining worker retries until it is admitted or refused. These limits do not cover a flood of packets or of TCP connection attempts, which needs a firewall.
