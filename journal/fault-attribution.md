# Attributing a lost or late gradient to its edge

## Problem

A router counted every loss and delay of a microbatch against its successor, wherever it had happened. With
[`abort_victim_paths`](independent-strategies.md), 7 of 144 workers in later stages aborted only the microbatches that had
crossed one replica of stage 1. Most paths meet one of them, so that replica was avoided and unwired. Each cheater lost a
sixth of its batches, which is below what `gradient_monitor.py` can tell from noise.

## Options

| Option | Why not |
|---|---|
| An unsigned origin in `Abort` | A black hole names any later node |
| The originator's signature, relayed upstream | A silent drop has no originator, and every node of the path needs its key |
| Supervisors tell routers where the log puts a loss | Two or three steps late, and blind to a batch that no stage saved |
| **Each node signs the fault for its predecessor, which shows that to its own predecessor** | |

A replica signs a `DownstreamFault` if its gradient is lost, harmful, or 0.3 steps late. Its predecessor relays that with
the `SuccessorKeys` that its supervisor signed, and the router before them does not count the fault. The two ends of the
faulty edge are still blamed: the cheater by its predecessor, and that predecessor for its share of traffic to the cheater.

- A fault costs each node one signature and two verifications. Other microbatches cost two empty fields.
- Timeouts expire in any order along a path. A router counts one at once, and reverts it when a second `Abort` brings the proof.
- A colluding successor signs anything. One witness is believed at most twice plus three times as often as the median one.
- A replica signs nothing for what it drops itself, and names the sender's version. Otherwise a sender could obtain a proof
  with a stale or undecodable activation.
- A suspect is still compared with the median of all losses, so a proof of a loss can only withdraw a report.

To penalize the cheaters, `gradient_monitor.py` repeats its test on the batches that crossed each earlier node, with a
threshold of one half. A node whose batches are lost everywhere raises the typical share, and so frames nobody.

## Results

`python -m benchmarks.strategies NAME --scenario scenarios/strategies_deep.toml --stages 3 6 9 12 15 18 21`. Each row is
**one simulated run** of 19 steps. Calm goodput is 126 before and after, and the victim's calm credit 202 and 216.
The two mechanisms were not measured alone. Without the proofs of delays, the first two "after" rows had credits of 103 and 74.

| Strategy | | Goodput | Victim's credit | Victim's penalty | Cheaters' penalties |
|---|---|---|---|---|---|
| `abort_victim_paths` | Before | 118 | 58 | `wasted_work` | 0 |
| | After | 110 | 117 | None | 7 |
| `drop_victim_paths` | Before | 100 | 59 | None | 0 |
| | After | 90 | 64 | None | 2 |
| `delay_victim_paths` | Before | 103 | 70 | None | 0 |
| | After | 101 | 127 | None | 0 |

Goodput is lower afterwards, because the victim keeps its traffic and the coalition keeps dropping it until it is unwired.
The victim still earns nothing for those microbatches. A coalition that only delays them, or drops them before its own
backward pass, is avoided a little and not penalized.

## Why `late_gradient` was not penalized

In a real run of `scenarios/trust.toml`, its round trips were 2 to 4 s, against 1.2 to 1.5 s. Routers avoided it after the
first one, so each sent it a microbatch every 5 s or less often, and a majority never had the five samples that a report
needed. A replay of that run's round trips through a simplified router gave these shares of the predecessors' votes:

| Threshold, steps | Samples | Cheater | Highest other node |
|---|---|---|---|
| 0.75 | 5 | 0 | 0 |
| 0.75 | 3 | 0.50 | 0 |
| **0.75** | **2** | 0.83 | 0 |
| 0.5 | 3 | 0.83 | 0 |
| 0.4 | 2 | 1.00 | 0.29 |

A lower threshold would unwire slow honest machines again and again, so only the sample count changed.
In one real run with two samples, the cheater was unwired twice, and no honest node had a penalty.
Where a round trip takes two steps, as in `20b`, the threshold is 1.5 steps, which a fresh gradient hardly reaches. There the
cheater is only avoided, and earned 70 against 225 (simulated).

## What showed no gain

Goodput in `scenarios/strategies.toml`, simulated with three seeds. Calm runs gave 4,491 to 4,827.

| Strategy | Unchanged | Change that was tried and removed | With it |
|---|---|---|---|
| `hoard_window` | 4,486, 4,380, 4,332 | A reported capacity counts only up to twice the node's share of saved hops | 4,344, 4,750, 4,349 |
| `duplicate_segments` | 4,504, 4,441, 4,605 | Each suspension of a sender's segments lasts twice as long | 4,381, 4,652, 4,557 |
| `false_load` | 4,696, 4,699, 4,241 | None | |

The differences are within the spread of the calm runs. A penalty for unfinished segments was rejected: a slow honest sender causes them too.

## The slow steps after a power cut

In the same real run, the window was 58 microbatches before the cut. The new supervisor raised it to 165 within five
statuses, since fast growth applies to each status while the restarted workers' queueing times lag by 3 to 4 s. The round
trip rose from 1.2 to 2.9 s and a step from 1.9 to 2.9 s, and the window needed 50 s to return. This is not fixed.
