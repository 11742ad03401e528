# A share that delivery earns

## Problem

Seven of 144 workers that drop every microbatch left half of the goodput in the 19 steps of `strategies_deep.toml`. [The statistical test](blame.md) must be sure before it
suspends anybody, so it needed 6 to 13 steps, and each suspension ended with full traffic. [Tuning it failed twice](bugs/K42-black-holes.md). The cheaters also reported no load, and so attracted twice their share.

A reduction of traffic needs no certainty, if it is quickly undone. That is congestion control, so the question was who can observe the right signal.

## Options

| Option | Why not |
|---|---|
| Each router keeps a window for each successor | A router sees every later loss too. That starved a coalition's victim in 0.3.0, and 42 pairs must each lose a microbatch |
| A second acknowledgement from two stages on, and a retry without it | One more message for every hop, and a cheater need only drop the gradient instead |
| The supervisor tells the last honest holder to send the microbatch again | It learns of the loss after 1.3 steps, and the retry takes another round trip. About half would be stale (arithmetic), and the others would delay a cutoff |
| One weight for each node, halved by each failure | One lying partner can take a node's whole traffic |
| Slow start for every new key | It would delay the refill of a stage, and a cheater can deliver for one step first. A new key loses about 1.3 steps of one share |
| **The supervisor's failure rates by partner account, without the worst, as a factor of the capacity** | |

The first five were compared by reasoning. The rule has three parts:

1. **The weight.** A failure counts as soon as it is one heartbeat old and the next stage has not reported the same batch. A later report withdraws it. Each further account whose microbatches all fail divides the weight by 8.
   Both directions count, since a cheater can report its drops against its successors. Weights are relative to the worst third of the stage, so an outage changes none.
2. **Slow start.** Time restores a weight to about 1/34, after a delay that doubles with each step with failures, and beyond that at a quarter of the speed. Returned microbatches restore it within a few steps.
3. **Credit.** A router gives a successor its share, and half a microbatch for each gradient. A reported load only chooses among those with credit.

Routers lost their own estimate of losses (`holding_ratio`) and their cap on open microbatches. A replica omits overdue hops from its reported load, so later stages cannot make it look busy.

## What each change gained

`python -m benchmarks.strategies black_hole --scenario scenarios/strategies_deep.toml --stages 3 6 9 12 15 18 21`, **simulated, one run a row**. Cells are the microbatches of the
weakest stage in steps 1 to 10; a calm run has 34, 43 and then about 60. The runs without a total were stopped early.

| Version | Steps 1 to 10 | Dropped | Goodput | Unpaid |
|---|---|---|---|---|
| Before | 28, 3, 4, 2, 2, 1, 7, 10, 29, 41 | | 54% of the microbatches | 20% in an earlier run |
| Weights alone | 26, 5, 16, 15, 21, 28, 32, 47, 53, 57 | 225 | | |
| A busy successor keeps its share in the draw | 26, 2, 15, 51, 56, 56, 52, 60, 59 | 137 | 103 of 124 | 6.8% |
| A random threshold of credit, and an initial credit of 3 | 26, 4, 15, 22, 36, 39, 44, 48, 49, 48 | | | |
| Credit beyond the share only for gradients, and an initial credit of 1 | 24, 6, 35, 57, 57, 57, 58, 45, 48, 50 | | | |
| Time restores only a probe's weight | 27, 5, 27, 56, 59, 57, 59, 60, 55, 57 | 78 | 112 of 124 | 3.4% |
| Served partners offset failing ones (65158734) | 25, 6, 28, 56, 57, 57, 58 | 84 | **113 of 124, 91%** | **3.6%** |

Wrong guesses:

- **A weight of 0.0001 would stop the traffic.** Routers ask their successors for their load, and took whichever was available first. A black hole always is.
- **A probe would cost one microbatch.** All six predecessors earned their credit at the same moment, and the weight kept rising while the first loss was still unreported. A probe cost eight.
- **Ignoring the worst account would protect a node.** A review showed that two colluding partners of six could keep it at a seventh. Two served partners now offset one failing one. Three of six still leave a twelfth
  until their pairs are separated, about three steps later; at 5% colluders, 0.2% of the replicas have three on one side (arithmetic).
- **A probe's weight would suffice for an honest replica.** In a real swarm of 24 processes on overloaded cores, one that stalled at the start waited 74 s, or 17 steps, for its first microbatch, and earned a quarter of its peers' credit.
  Time therefore goes on restoring a weight slowly. With that last change, the deep run had 25, 6, 28, 57, 55, 57, 56, 59, 61, 58 and 59 microbatches before it was stopped; the real run was not repeated.

In that real run, the black hole dropped 11 microbatches in 10 s and none in the remaining 44 s, and traffic left two frozen replicas within 1.2 s (measured, one run).

About 60 of the remaining drops precede the first report, which takes 1.5 round trips, half a step and two heartbeats. They are a fixed cost, so the unpaid share falls in a longer run.

With 10,008 real workers and an early version, the weights throttled each `black_hole`, `withhold_gradient` and `blame_peers` key that was active at the end. They also throttled 498 honest replicas at the start, when no round trip was
known, and afterwards about five in each 30 s, for 24 s in the median (measured, one run).

## The victim of a coalition

With `delay_victim_paths`, the goodput rose from 111 to 115 of 124, and 0.3% of the hops are unpaid. The victim earned 197 credits: 88% of that run's median, but 70% of its own 282 in the calm run, where it is among the
best connected (simulated, one run each). That is no better than [before](bugs/K28-delays-take-a-victims-credit.md), and misses the goal of 85%. In 8 stages of 6 with an early version, the victim of `drop_victim_paths` earned 86% of the median, and that of delays 94%.

In a stage of 167, each colluder would fail 0.6% of its microbatches, which no rate can tell from noise. That limit remains.

## A bridged partition

With sides of three and three and one replica that reaches both, each aggregator got 57% of its inputs, just below the 60% that set a phase's pace. Every round ran to its timeout.
The same principle fixes it: nobody waits twice for a peer that did not deliver. An aggregator leaves such contributors out of the pace, and a router queries a failed successor before it trusts it with a microbatch.
Steps of 2 s took 12 s before and take 4.8 s now (simulated, one run each; the two changes were not measured apart). The rest is the fetching of tiles through the bridge, and auditors on the other side.

This does not replace the link survey. Without it, three of the five tests in `test_partition_sides.py` fail: in a complete partition, all stages must choose the *same* side, which no local rule tells them.

## What remains of the statistical test

It still suspends for `sending` and `receiving`. It finds rates too low for the weights, outlasts a failover, covers an account's later keys, and tells placement. Weights are soft state, so a new supervisor learns them again.

## The rules of 0.6.0

### Delivery weights

A suspension needs certainty, so a supervisor first lowers a replica's **weight**, a factor of its share of the traffic. It does so within two heartbeats of the reports.
Each partner account whose microbatches all fail divides the weight by 8, except the worst one, or one for every two that are served. At most a third of a stage is throttled.
Returned microbatches restore a weight in a few steps. Time restores it slowly, and half as fast after each further step with failures.

### What one worker can make others do

| Attempt | Bound |
|---|---|
| Flood a peer with fetches | After a burst of about two downloads of the stage, it gets one replica's share of that peer's uplink. All workers outside the stage share eight such limits |
| Hoard the window, or overstate its speed | It gets the median share, or twice what its saved hops confirm, or four times while they grow. Its leases are limited to 64 plus eight times the median |
| Report a false load | Supervisors use medians. A router sends it its share, and half a microbatch more for each gradient that it returns |
| Send unfinished or duplicate segments | Once 30% of its activations are unfinished, a successor accepts only whole ones for a few steps |
| Drop a microbatch | It leaves the window after 1.5 round trips, and lowers the weight |
| Delay gradients too little to count as a failure | Routers avoid it |
| Send an invalid message to a peer | That peer refuses it for 4 steps, doubling |

A coalition that drops or delays only one honest worker's microbatches is suspended if those exceed 3.3% of its own, which needs a stage of fewer than 30 replicas.
The guarantees say what the victim can lose otherwise.
