# Routing and queue depth

**Problem.** A pipeline that never drains must hide link delay with microbatches in flight, and every one beyond that
waits in a queue and ages its gradient. Delay costs about 0.013 nats for each 100 ms on the peer scenario
([staleness-and-local-steps.md](staleness-and-local-steps.md)). On uneven machines, the choice of successor decides
whether the slow ones become the bottleneck.

## Which successor

Simulated with `python benchmarks/alternatives/routing.py`, which runs the production router, window and wiring on bare queues. Cells
are the share of the slowest stage's capacity, then the median and 98th percentile of the round trip. One seed.

| Policy, `queue_factor` = 4 | 4 stages x 3, even | 24 stages x 5, a fifth slow |
|---|---|---|
| Random | 96%, 0.93 / 1.73 s | 28%, 10.7 / 20.1 s |
| Fewer unacknowledged sends, of 2 (the starting design) | 99%, 0.96 / 1.32 s | 29%, 10.6 / 20.5 s |
| Lower acknowledgement latency, of 2 (delay-aware) | 99%, 1.00 / 1.58 s | 36%, 10.2 / 30.5 s |
| Least open work, of 3, first version | 99%, 0.97 / 1.26 s | 84%, 8.0 / 10.6 s |
| The same plus the link's latency (delay-aware) | 96%, 0.93 / 1.24 s | 80%, 7.7 / 9.9 s |
| **Least open work, of 3, own sends weighted 6** | **100%, 0.97 / 1.10 s** | **93%, 8.1 / 10.6 s** |

The usual signals fail because a forward pass is cheap and its cost arrives a round trip later, as the backward pass
and the gradient's upload. A slow replica acknowledges quickly and drowns afterwards. Open microbatches times service
time counts that committed work, and by Little's law it equals utilization times the downstream round trip.

The first version herded: all predecessors saw the same report and chose the same replica. Each change alone, on the
24-stage case at `queue_factor` 2 and 4:

| Change | Share |
|---|---|
| First version | 70%, 85% |
| Choose from all 6 successors | 68%, 82% (wrong guess: more choice herds more) |
| Choose from 2 | 76%, 87% |
| Weight own unacknowledged sends by 3, or by 6 | 79%, 90%; 85%, 93% |
| Weight 6, and reports decay in one round trip instead of two (chosen) | 86%, 93% |
| The same with weight 12 | 86%, 95%, with a longer tail |

Delay-aware choice buys a 4% shorter round trip for 4 points of throughput. A real swarm agrees that little is at stake.
Measured with `tiny`, 4 x 8, 8 Mbps and round trips of 20 to 300 ms, in three alternating pairs of 40 s:

| Policy | Steady tokens/s | Median round trip | Final loss |
|---|---|---|---|
| **Least open work** | 114,738; 115,396; 112,457 | 1.52; 1.52; 1.52 s | 2.166; 2.179; 2.154 |
| Plus the link's latency | 113,794; 114,258; 112,628 | 1.49; 1.47; 1.50 s | 2.149; 2.134; 2.167 |

A full pipeline needs the distant replicas' uplinks too, so it cannot avoid them. Delay-aware *wiring* was not built: in
the testbed a pair's delay is the mean of two per-node values, so no pairing changes the total. Real geography may reward
it, at the price of letting a cheater influence its neighbours.

## How many in flight

A fixed window needs tuning for each depth, link and model; the hivemind baseline's best loss needed 40 in flight and
its best throughput 96. Here each hop adds its queueing and service times to the gradient, and the first stage steers
their ratio to `queue_factor`.

Measured with `benchmarks/swarm_rate.py` (`small`, 4 x 3, 5 bits, 70 s, 12 cores of a busy machine, one run each;
the runs with `queue_factor` 3 and with microbatches of 1 came later, after a change to the optimizer):

| Setting | Steady goodput | Round trip | Steps | Held-out loss at 70 s |
|---|---|---|---|---|
| `queue_factor` 2 | 33,500 | 0.84 s | 65 | 1.332 |
| `queue_factor` 3 | 35,000 | 0.97 s | 57 | 1.351 |
| **`queue_factor` 4** | 36,900 | 1.07 s | 54 | 1.370 |
| `queue_factor` 8 | 37,500 | 1.52 s | 46 | 1.453 |
| 4, microbatches of 1 sequence | 33,100 | 0.75 s | 67 | 1.316 |
| 4, microbatches of 4 sequences | 37,600 | 1.73 s | 39 | 1.500 |
| `tiny`, microbatches of 8 (default) | 144,900 | 0.57 s | 64 | 1.487 |
| `tiny`, microbatches of 16 | 152,900 | 0.74 s | 69 | 1.521 |

On this short, even pipeline, shorter queues give a slightly lower loss for 10% less goodput. The default stays 4,
because deep and uneven pipelines lose 7 points of capacity at 2, and because volunteers are paid by the hop. An
operator of a shallow swarm can set 2.

## What failed

- **Counting bulk transfers as queueing.** An audit's 1.5 MB sat in the upload backlog, so the window shrank although
  training frames overtake it. With `queue_factor` 1.5 the peer scenario ran at 14,000 tokens/s. Leaving bulk out and
  raising the factor to 4 gave 28,500; the two changes were not measured apart, and the machine's load differed.
- **Wall time as service time.** With 72 workers on 12 cores, waiting for a core inflated the service time, which
  allowed longer queues, and the round trip reached 4.7 s. That wait now counts as queueing.
- **An initial window of two microbatches a stage.** On starved machines the first round trip took 29 s and six empty
  steps made all of it stale. The window now starts at about half that, and step 1 waits for a gradient.
- **Resending after an acknowledgement timeout.** Busy `medium` replicas acknowledged late, and 75 of about 1,430
  microbatches were computed twice. The sender now asks first whether the successor holds it.

## The order on the uplink

Gradients used to overtake activations, so that they would age least; the simulations above have that order. But an
activation that waits ages its gradient just as much, and strict priority lengthens the tail. Measured, alternating:

| Swarm | Order | Steady tokens/s | 99th percentile of the round trip | Missing pairs |
|---|---|---|---|---|
| `peer.toml`, 60 s | Gradients first | 50,286; 50,430; 48,307 | 1.35; 1.40; 1.38 s | 0.11; 0.13; 0.18% |
| | **Arrival** | 50,361; 49,538; 50,775 | 1.36; 1.36; 1.36 s | 0.08; 0.07; 0.06% |
| `tiny`, 12 x 3, 8 Mbps, 60 s | Gradients first | 31,899; 31,425 | 7.7; 7.3 s | 0.86; 1.06% |
| | **Arrival** | 32,401; 32,026 | 7.0; 7.6 s | 0.25; 0.27% |

Arrival order is no slower and loses less work, so both directions share one priority.

## Keeping activations

It was first left out, because the peer scenario was bound by its uplinks and kept weights are a round trip older.
[Smaller tensors](entropy-coding.md) changed that; see [kept-activations.md](kept-activations.md).
