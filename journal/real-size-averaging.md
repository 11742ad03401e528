# Averaging 834M parameters at 40 Mbps

**Problem.** The first averager was written and tested on stages of under 1M parameters, where a round is a few round
trips. At 834M parameters a round is 310 MB of upload for each replica, and the goal is 90 s, or better 60.

**The limit.** The busiest uplink carries its contribution and its tiles for every other replica, plus 3.6% of headers.
The stage has 952 tiles of two sizes, so the busiest of 150 aggregators has 8.8% more than the mean.

| Bits | 150 aggregators | 105 aggregators | Loss of `small` (journal/optimizer.md; seeds differ by 0.005 to 0.035) |
|---|---|---|---|
| 2 + 2 | 89.5 s | 105.0 s | 1.201 |
| **2 + 1** | 66.2 s | 73.9 s | 1.214 |
| 1 + 1 | 44.8 s | 52.5 s | 1.238 |

2 + 2 cannot meet 90 s when only 70% aggregate. Published tiles have error feedback and contributions have none, so the
bit is cheaper to take from them. Only 1 + 1 is below 60 s, and a step lasts 600 s, so 21 s are not worth its loss.

## What was wrong

1. **The phases ran in sequence.** An aggregator waited for all its tiles, then computed, then published. One silent
   contributor idled every uplink for the whole grace period, 40% of the reduce phase. Now a tile closes when it is
   complete, and tile k of n waits at most k/n of the grace period, so early tiles are published while late ones wait.
   Giving each tile its own quorum and grace was rejected on paper: a contributor at half speed would miss every tile.
2. **Every peer had its own window.** 149 windows queued 30 to 75 MB, so a request for a missing tile waited many
   seconds behind them. All transfers now share one second of the uplink, and contributions go first.
3. **Tiles could leave with their aggregator after it had reported them**, which costs a whole new round. The first
   fix, sending the rarest tile first, was not enough: on loopback both trial rounds still failed, because the last
   tile was queued when the aggregator froze. A round longer than 4 s now reports a tile once four replicas have it.
4. **Recovery began after all other tiles had arrived, and gave up after eight attempts.** It now begins when the
   supervisor reports the aggregator lost or that aggregator is silent, and lasts long enough for one copy to spread.
5. Validation (2.4 s of CPU) came after the last tile, and state backups (8 MB) shared the uplink with publication.
   Validation now overlaps, and backups go last.

## Measured

150 machines with one core each; [the last section](#method-and-results-of-020) has the set-up. One round a row, so these show no variance, and
the five changes were only measured together.

| Code | Bits, aggregators | Result announced | First / median / last replica | Outcome |
|---|---|---|---|---|
| Before* | 2 + 1, 100% | 80.5 s | 113 / 115 / 116 s | **Failed**: 50 replicas had finished when 75 had reported missing tiles |
| After* | 2 + 1, 70% | 76.4 s | 78 / 81 / 92 s | 147 of 147 |
| After | 2 + 1, 100% | 51.2 s | 66 / 66 / 71 s | 147 of 147 |
| After | 2 + 1, 70% | 53.0 s | 74 / 74 / 76 s | 147 of 147 |
| After | 2 + 2, 100% | 49.3 s | 88 / 88 / 89 s | 147 of 147 |
| After | 2 + 1, kernel-shaped, busy cores | | none reported | **Did not finish** |

\* These two ran at the same time on the same cores, each with its own shaped link, and some cores were saturated.

On loopback, with 57M parameters, 8 replicas at 10 Mbps and one aggregator that freezes after 8 s, the last replica
finished at 21.8, 22.6 and 23.3 s before, and at 16.3, 16.5 and 16.1 s after, in alternating runs. The new code applied
83.8% of the contributions against 84.3%.

One regression appeared at 4 Mbps, below the rate for which the round's timeout is sized: waiting for copies pushed
every report past the deadline. That wait now ends with the wait for contributions. This fix and the resent plan came
after the runs on 150 machines.

## The round that did not finish

It used the network's own 40 Mbps limit and a 125 ms round trip in place of the shaper, the coordinator's link included,
and a matrix product ran on every core. It was stopped 150 s after its processes started. 21 replicas had received the
result but never the plan, and the benchmark crashed on them. The 150 plans are about 5 MB and are sent at once, one-way.
The likely cause is that stalled connections were replaced and lost them; this is not confirmed, and there was no
second run. The supervisor now resends the plan when a replica registers again, and a replica holds a peer's early
tile for `heartbeat_timeout_s` instead of 2 s. **This configuration is the first thing to measure next**, with and
without the busy cores: a real uplink has no known rate, unlike the shaper.

## Kernel-shaped links, repeated

`benchmarks/averaging/kernel_links.sh 7 40 --busy --hop-interval-s 14 --departure-times-s 10` puts each node in a network
namespace behind `tc`, at 40 Mbps and 100 ms. No node is told its rate. Each replica multiplies matrices throughout and
sends one hop's tensors every 14 s, and one aggregator freezes. Measured on 8 virtual cores with 834M parameters, one
round a row:

| Bits | Replicas | Median, last replica | Upload of a replica | Hop segment, p50 and p99 | Contributions applied |
|---|---|---|---|---|---|
| 2 + 1 | 7 | 61.8, 67.5 s | 289 MB, 58 of it hops | 1.15, 2.7 s | 75% |
| **[Whitened 1 + 0.5](averaging-bits.md)** | 7 | **39.9, 45.5 s** | 176 MB, 41 of it hops | 1.11, 2.1 s | 78% |
| The same, with the delay line at normal priority | 14 | 171, 189 s | 383 MB, 172 of it hops | 6.2, 27 s | 68% |

The first two rounds used over 90% of the uplink, and all six remaining replicas held the same tiles. The frozen
aggregator's tiles are a seventh of the stage. In the third row the busy threads starved the process that delays packets,
so round trips were 400 to 570 ms. That round finished, after a revision of its result.

**Many replicas remain unmeasured here,** so the lost plans above are neither reproduced nor ruled out. 22 to 32 replicas
of a smaller stage on 4 saturated cores, at 10 and 20 Mbps, reached the round's deadline in all seven rounds. Five finished with
55 to 92% of the tiles, and two failed. [The timeout ignored compute and did not grow](saturated-rounds.md).

## Not built

- Replicas that cannot aggregate could forward published tiles, which would bring 74 s down to 65 s. They are mostly
  the relayed ones, so the relays would carry that traffic.
- Tiles were assigned equally, whatever the uplink, until [averaging-bits.md](averaging-bits.md).
- The tiles of an aggregator that leaves before it reports get a zero update. At 15% churn an hour that is 0.2% of the
  tiles (arithmetic), so they are not reassigned.

## Method and results of 0.2.0

```sh
python -m benchmarks.averaging --authority-directory authority authority      # once; copy it to every machine
python -m benchmarks.averaging --authority-directory authority coordinator    # add --aggregator-fraction 0.7
python -m benchmarks.averaging --authority-directory authority replica --index I --coordinator-host HOST
```

The benchmark drives the production `Round`, `Averager` and `Collector` over TLS, from cold connections. Each replica
contributes four synthetic local updates, streamed by tile. **Replicas hold no weights and run no passes**, so the time
ends when a replica holds all published tiles and has validated them; the save follows.

Measured, one round each: 834M parameters, 150 replicas on separate one-core 4 GiB virtual machines, and the testbed's
link shaper at 40 Mbps up, 200 Mbps down and 50-200 ms. Three aggregators freeze in every round, two while
contributions travel and one during publication. All 147 remaining replicas ended with identical tiles.

| Bits | Able to aggregate | Median, s | Last replica, s | Uplink limit, s | Tiles applied | Contributions applied |
|---|---|---|---|---|---|---|
| **2 + 1** (default) | 100% | **66.0** | **71.1** | 66 | 98.7% | 98.0% |
| 2 + 1 | 70% | 74.4 | 76.2 | 73 | 98.1% | 97.4% |
| 2 + 1, each core shared with a second round | 70% | 81.0 | 92.2 | 73 | 98.1% | 97.2% |
| 2 + 2 | 100% | 88.1 | 88.6 | 89 | 98.6% | 97.9% |

A dense 8-bit all-reduce needs 331 s (arithmetic). The missing tiles are those of the two aggregators that left before
they had reported. A round costs each replica under 20 s of CPU time, the shaper included. 1 + 1 bits would take 45 s
(projected), at a higher cost in loss.

**Not established:** the one round on kernel-shaped links, with a matrix product competing for each core, did not finish
within 150 s of starting its processes, and 21 replicas never received the plan. That round predates the resending
of plans (commit 363f1ee), and is the only measurement of that configuration.
