# Keeping the modem's queue short

Figures are measured with `python -m benchmarks.home_links.household --buffer-ms 1000`: one sender with a full queue, six peers at 50 to 200 ms, and CUBIC.
Each is one run of 90 s on shared cores, of which the last 30 s are shown. Delays are those that a UDP flow behind the same modem sees.

## Problem

The pacer of 0.3.0 read Linux's `TCP_INFO`, so Windows and macOS had none. Without a pacer, a worker keeps 840 ms in a modem with a second of buffer.
The old pacer also stopped for 30 s when other traffic caused the queue, which is the opposite of giving way. Parallel connections make both faults worse.

## Options

Each cell gives the worker's Mbps, and then the median and the 95th percentile of the added delay in ms. The 2% column includes up to 15 ms of jitter.

| Pacer | 40 Mbps | 0.5% loss | 2% loss | 10 Mbps |
|---|---|---|---|---|
| None, one socket a peer | 38.8; 844, 947 | 9.2; 1, 2 | 3.5; 8, 15 | 9.7; 843, 997 |
| 0.3.0 on Linux | 37.7; 23, 74 | 8.4; 1, 2 | 3.5; 8, 15 | 7.1; 3, 44 |
| Probes inside each connection | 37.6; 7, 30 | 14.7; 1, 10 | 6.4; 8, 15 | 8.1; 3, 37 |
| Probes on a subflow without data, 20 ms | 34.5; 11, 31 | 33.5; 10, 35 | 27.7; 13, 30 | 6.3; 2, 45 |
| A decrease in proportion to the queue, 22 ms | 34.9; 9, 26 | 30.5; 6, 30 | 26.3; 13, 29 | 5.7; 2, 28 |
| The same with a threshold of 30 ms | 34.9; 12, 33 | 33.6; 11, 43 | 33.1; 15, 35 | 6.5; 2, 39 |
| 22 ms, and nine probes instead of six | 35.6; 13, 33 | 34.3; 13, 42 | 34.1; 17, 40 | 6.7; 2, 41 |
| 30 ms and nine probes | 36.3; 14, 38 | 35.5; 14, 50 | 33.2; 19, 47 | 7.3; 2, 45 |

The first design had six probes and 25 ms. In the fluid model of `tests/transport/test_pacing.py`, nine probes or 30 ms let the queue exceed 50 ms, and the household comes first.

## What failed

- **Probes inside a connection** wait for its retransmissions, so packet loss looked like a queue. And when every socket was full, no probe left: one run kept 997 ms in the modem for seconds.
- **Lowering the limit from itself** did little when the worker had been sending well below it. A decrease now starts from the highest rate sent in the last two seconds.
- **Taking the six latest replies** let one peer withhold its replies and release them together, with false times. That held a 40 Mbps uplink at 1.75 Mbps (simulated).
  The pacer now takes the six probes that were sent last, and probes only peers that the worker has addressed itself.

## Second design

That pacer needed 2.2 to 3.7 s to give way at 10 Mbps, overshot by up to 350 ms at the start, used two thirds of a 10 Mbps uplink, and ignored downloads.
[The benchmarks](../docs/benchmarks.md#home-links) have the final figures. Those below are single runs.

| Fault | Change | Effect |
|---|---|---|
| A decrease used the first sample above the threshold, so a call needed several | It follows the queue's peak. Probes leave every 50 ms | Giving way at 10 Mbps took 0.5 to 1.1 s |
| Nothing was paced before the first probe, and a limit could be three times the traffic | The pacer starts with the first peer, and rises only above 60% of use | The first peak was 54 to 110 ms |
| After a pause, TCP restarts slowly and releases the rest in a burst. Six probes took that for a queue (28.6 Mbps), and eight let it through (32.4 Mbps, p95 of 60 ms) | Eight probes, and an idle subflow gets three segments until the first is acknowledged | 37.3 Mbps, p95 of 31 ms |

A threshold of 20 ms was tried and undone: with jitter, one swarm's limits fell to about 25 Mbps for 40 s.

## Downloads

| Option | Objection |
|---|---|
| Stop reading | The receive buffers of many sources take seconds to fill (arithmetic) |
| Space the requests | A tile takes seconds, which is too slow a control. Smaller requests would make the source rebuild each tile several times |
| **Tell each source a rate** | A new source is unpaced for one round trip |

An equal share for each source let slow or dishonest ones lower the limit of the others, so the fastest now share what the rest leave. Starting at 40 Mbps put 541 ms into the
buffer of a 50 Mbps downlink, and 16 Mbps about 100 ms. The climb to 200 Mbps then costs a join 10 to 15 s.

A reply's delay includes the receiver's own wait for a processor. With three cores shared by six benchmarks, a 200 Mbps downlink carried only 5 to 106 Mbps. The pacer now subtracts the event loop's lag.
That gave 69 against 5 Mbps in one such pair, whose sources were starved too, and about 170 Mbps beside six busy processes.

## What remains

One of two starts with 40 peers at once peaked at 399 ms, for a reason that was not found. A worker with only circuits has no probes.

## The rules of 0.6.0

One queue serves all of a node's connections, with control messages first and bulk transfers last. A worker sends from that queue no faster than its modem
forwards packets, so that the priorities hold and the household's other traffic is not delayed.

It finds that rate by sending timestamped probes to other workers, 40 a second while it has traffic. When their one-way delay is 25 ms above its recent minimum,
a queue has formed in the modem, and the worker lowers its rate in proportion. Otherwise it raises the rate slowly. It does not matter who caused the queue, so the worker
gives way to a video call, and falls to 1 Mbps behind an upload that fills the modem. It starts at 8 Mbps, or at `--upload-mbps`, which it does not exceed.
Probes and acknowledgements take up to half of that cap, so it also limits downloads, to about 20 times its rate.

The replies to the probes measure the downlink's queue in the same way. A worker that fetches weights or evidence tells its sources how fast they may send, starting at 16 Mbps in all.
A worker whose connections are all circuits has no probes, so it is not paced and should set `--upload-mbps`.
