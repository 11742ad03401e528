# A window without feedback

## Problem

[0.3.0's controller](operating-point.md) traded goodput for delay by a guessed critical batch, with 15 constants. In `scenarios/long_run.toml` it ran at
under half of 0.2.0's goodput. It also overshot after a power cut, and shrank the window when averaging caused the queues.

## Options

| Option | Why not |
|---|---|
| Steer the queueing time to a multiple of the service time (0.2.0) | Updates and averaging cause queueing at any window, so it can collapse. Its measurements lag by two round trips |
| Cover the part of the round trip that queues and passes do not explain | Any unmeasured queue then enlarges the window, which lengthens that queue |
| **Little's law on capacities and link delays** | |

The first version used the shortest round trip of a heartbeat as a link's delay. With 2% packet loss on kernel links, that gave 18,000 tokens/s. Using the delay of gradients gave 30,800.
That delay includes a peer's overload, so it counts only up to six times the heartbeat's.

## How long the queues should be

Measured on `long_run.toml` for 90 s with one local update, one run a row, on one 8-core machine. The CPU time of a hop varied with the machine's other tenants, so the share
of time in passes is the better measure. These runs are too short to compare losses.

| `queue_factor` | Window | Time in passes | CPU ms a hop | Tokens/s | Round trip, s |
|---|---|---|---|---|---|
| 1 | 125 | 54% | 2.37 | 9,703 | 1.7 |
| **2** | 174 | 58% | 2.68 | 9,167 | 2.4 |
| 3.5 | 263 | 59% | 2.39 | 10,372 | 3.0 |
| 0.2.0 | about 195 | 61% | 2.02 | 12,212 | 2.1 |

What remains of the gap to 0.2.0 is the cost of a hop. `slowdown` multiplies CPU time with cold caches, in which Python's overhead for codecs and signatures is nearly half of a `tiny` hop.

Simulated with `20b`'s emulation: 24 stages of 6, half of them twice as slow, no faults, no limit by the critical batch. The share is of 3,388 tokens/s, the mean stage's capacity for passes alone, in the run's second half.

| Variant | Share | Round trip, s | Unpaid |
|---|---|---|---|
| 0.3.0 | 69% | 221 | 0.8% |
| The new window and placement, `queue_factor` 0.5; 1 | 74%; 77% | 283; 426 | 1.2%; 4.7% |
| Also one local update, and service times that include updates | 80%; 81% | 244; 382 | 0.4%; 2.8% |

Over the whole run, the shares are 61% and 68 to 70%, because the 20 moves take most of its 24 steps. Afterwards the middle stages are about 90% busy. The first and last stages keep five replicas that they do not need.
Here 0.5 is the better factor. The default for chunked passes stays 1, because a queueing model of 167 replicas whose uplinks also limit them gained 13% from 0.6 to 1.1 microbatches a worker. No run has confirmed that.
The unpaid hops of these rows led to two of the fixes below.

## Placement

A move first needed a gap of 1.8 typical replicas. Choosing the replica that best equalizes two stages, whenever the donor stayed 5% above the receiver, gave the figures above. But real capacities vary within
seconds, and a calm swarm of 192 workers then made 157 moves in 480 s. Placement now averages each capacity over 40 s or four steps, and the donor must have half of the mover's capacity to spare.
With 64 workers and no churn, the moves in 150 s fell from 8 to 3 at equal goodput (one pair). The larger swarm was not repeated. The simulation was, but only to step 11, and had 78% from step 7 on.

In `scenarios/faults/stage_refill.toml`, 40 of 120 replicas are killed and later 40 freeze. The last microbatch went to such a replica after at most 1.6 s, no later gap between saves exceeded 13 s with
steps of 8 s or more, and the moved replicas worked after about 70 s. Joins took 16.8 s in the median and 34.3 s at most (one run of 440 workers, before the averaging above).

## The critical batch

Emulated with `tiny` in 8 stages, one seed. Cells are held-out losses.

| Tokens a step | 2,560 | 5,120 | 10,240 | 20,480 | 40,960 | 81,920 | Step that doubles the tokens needed |
|---|---|---|---|---|---|---|---|
| 1M tokens | 3.539 | 3.573 | 3.694 | 3.850 | 4.082 | | 19,000 |
| 4M tokens | 2.969 | 3.016 | 3.100 | 3.229 | 3.404 | 3.651 | 19,000 |
| 16M tokens | | | 2.686 | 2.698 | 2.727 | 3.019 | 55,000 |

Those are 18, 9.5 and 13.5 times the square root of the tokens, and the default is 12. Three points on one small model do not establish the exponent, and `20b` extrapolates them by four orders of magnitude.
There the rule matters little, since it never shortens a round trip that fits in three quarters of `step_interval_s`.

An online estimate failed. The gradient noise scale, from the agreement of the contributions, followed the learning rate through one run's decay (1.76 to 1.06), and not the best batch. It would also rest on workers' statistics.

## Local updates

In `long_run.toml`, one update costs as much as 1.2 hops. Four, two and one a step took 20 to 29%, 13 to 16% and 7 to 10% of the workers' time, the load after each save included. Fewer updates also keep a new worker's
audit rate high for longer. Four gain 0.006 nats over two in emulation, so `tiny` and `20b` use two. A count that each replica derives from its own speed was not built, because the local rate is set for a fixed count.

## Results

The long runs of 7944c3b missed 0.2.0's loss in half its time, with 2.75 to 2.79 against 2.71 to 2.74, and 3.20 against 2.75 in 24 stages. [Small hops](small-hops.md) continues from there. The copy of 0.2.0 detected the CPU without torch, and was otherwise unchanged.

| Relative to 0.2.0: 8 stages; 24 stages | 0.3.0 | 7944c3b |
|---|---|---|
| CPU time in passes, per second of the run | 0.54 to 0.56; 0.68 | 0.94 to 0.96; 0.87 |
| CPU time in passes, per saved token | 1.19 to 1.29; 1.26 | 1.42 to 1.57; 1.72 |

The window therefore keeps the workers nearly as busy as 0.2.0's did, but a `tiny` hop costs more with each release. I did not find which change added the last part, and the machines' other tenants may account for some.

On `upload_bound.toml`, checks exceed their timeout of 15 s and are repeated, so fetches upload 1,070 to 1,190 MB against 540 in 0.3.0. A `queue_factor` of 1 did not shorten the round trip.
A timeout of 40 s gave 7,800 instead of 5,900 tokens/s, and losses of 1.310 and 1.314, which beats 0.3.0. It was not adopted, because checks then stayed open for over 40 s, and no fault test has run with it.
On `peer.toml`, fetches doubled too, and audits and updates took 20% more CPU time (one pair).

## Faults that flow control caused or seemed to cause

All are measured, with one run each.

| Symptom | Cause | Before | After |
|---|---|---|---|
| Hops were stale with steps of 0.2 s | A round omits a replica whose heartbeat is two steps old, and heartbeats came once a second. That also lost optimizer state | 4.7% unpaid; 7 resets | 0.05 to 2.2%; none |
| The same, with saves of 0.9 s on kernel links | The next cutoff followed the commit sooner than a replica could submit | 20% unpaid; 34,100 tokens/s | 0.08%; 42,700 |
| The same, with one update a step | All submissions arrive together, and took longer than a heartbeat's round trip | 10.6% unpaid | 2.5% |
| The same, while the round trip grew (simulated) | A stale microbatch ends at the cutoff, so its delay confirmed the schedule | 94 stale | 49 |
| A first-stage worker hardly worked after a freeze of 60 s | It was paced by a mean round trip that included the freeze | 2 hops in 5 s | 21 to 48, as before the freeze |
| A stage throttled to 0.3 Mbps saved almost nothing | Steps followed each other at once, and their uploads filled the link. Gradients that timed out did not lengthen them | 215 tokens/s | 1,150 |
| Restarted workers "never worked again" | The report counted flagged cheaters, which the run refuses. Three cheaters among 21 restarted workers gave a count of three | | |

The settings that left 24% of the hops unpaid [now leave 0.4%](lab-faults.md#the-soak). The run with 19 such workers among 4,000 was not repeated. With 2% packet loss, 6% of the hops are still unpaid. The throttled stage needs a minute to adapt.

## What failed

- **Old leases, and then the time to submit,** were my first explanations for the short steps' stale hops. Fixing both changed nothing (4.9%), and I removed the second fix. It was needed on links with real delays.
- **Replicas that chose the long-pass mode themselves** had 6 and 15% less goodput in two pairs of runs, and [never had a lower loss](round-trip.md#choosing-the-mechanisms-from-measurements). It is deleted.
- **Optional backups** could take a third of a busy uplink with small presets. In idle time only, `upload_bound.toml` rose from 5,615 to 6,960 tokens/s, and its loss fell from 1.367 to 1.332.
- **A lag of 0.2 steps** in loading a step counted as a lowered version, and suspended two honest workers on kernel links. The allowance is now half a step and two round trips.
- **A round trip of one whole `step_interval_s`** was first exempt from the critical batch. On `peer.toml` with 8 cores, that gave the goodput of 0.3.0 in 126 steps instead of 144,
  and a loss of 1.122 against 1.071. The exemption is now three quarters of a step.

## The rules of 0.6.0

The **window** is the number of microbatches that have started and not yet returned. Too few leave workers idle. Too many wait in
queues, which ages their gradients and lengthens the steps. The first stage's supervisor computes it from measured speeds:

    window = capacity of the slowest stage * (time in passes + allowed time in queues + 2 * delay of the links)

For example, 24 stages of 167 replicas that need 6.3 s a hop have a capacity of 26.5 microbatches a second. The 24 hops take 151 s, of which 38 s are on the
microbatch's path, because its four chunks overlap. `queue_factor`, which is 1 for such passes and otherwise 2, allows another 151 s in queues, and 23 links of 125 ms add 6 s, so the window is 5,160.
A stage that loses a few replicas shrinks the window only over eight steps, since it is usually refilled sooner.
Each first-stage replica gets a share in proportion to its speed. A replica that reports more than the median speed is believed only as far as its saved hops confirm it.

The **critical batch** is the number of tokens in a step beyond which more steps teach the model more than more tokens do. It grows with the square root of the
tokens trained so far, and `critical_batch_tokens` overrides it. If the window exceeds it divided by `sequence_chunk_count`, and steps exceed `step_interval_s`, the allowance for queues shrinks, at most to zero.
The window then also omits the time for which averaging occupies the uplinks, and the share that passes [wait for shared cores](shared-cores.md).

Long passes, as in `20b`, keep work off the critical path. A stage sends each chunk of a sequence while it computes the next
(`sequence_chunk_count`). It uses idle time to add weight gradients (`weight_gradient_slice_count`), whose memory `max_open_pass_count` bounds.

In short passes, as in `tiny`, the interpreter would take most of the time. A replica with one thread and floating-point arithmetic therefore records the kernel
calls of a pass once, and then runs them from a table. Audits interpret the same pass, and expect the same bits.
