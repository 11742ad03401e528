# Machines of unequal speed and uplink

**Problem.** `scenarios/emulated_fleet.toml` has uplinks of 10 to 300 Mbps, and speeds that differ by a factor of 30. In a simulation of the earlier code, such a fleet reached 31% of the sum of
its machines' own limits, with steps of 1,010 s. Its GPUs behind 300 Mbps ran at 9%. That run had `time_scale = 60`, which magnifies fixed delays, so it overstates the steps.

| Cause | Change |
|---|---|
| A replica reported the capacity of its whole uplink, and its hops overtake its round. A GPU at 40 Mbps therefore starved its own contribution, and the stage waited | Hops get a share of the uplink, which the scheduler enforces and the reported capacity includes |
| The router counted a successor as at most four typical ones, and capped it at twice the mean load | No such floor. The cap is twice the successor's share |
| A fast sender had six successors, which together were slower than it | Its degree doubles with each doubling of its capacity, up to 32 |
| Three equally likely candidates seldom include the one GPU | Candidates are drawn by shares, which the supervisor scales to the capacities of both sides (eight Sinkhorn iterations) |
| Saved hops confirm a claimed capacity only over many steps, so the stage that had just received a GPU still looked weakest, and received the next | The latest step also confirms, by a factor of two a step. The leader keeps a moved replica's capacity for six steps |

## Options

| Option | Result |
|---|---|
| Equal shares and degrees, with the other changes | 0.871 of the capacities on the bare queues of `benchmarks/alternatives/fleet_routing.py`, with 8 stages of 20 |
| **Shares and degrees by capacity** | 0.937 there, and 0.95 with 4 stages. The slowest machines run at only 0.52 to 0.78, because a hop through them is late |
| Placement by replica counts | The weakest stage has 0.46 to 0.8 of the mean capacity in random draws of that fleet |
| **The leader's moves, by capacity** | 0.97, computed from exact capacities |
| The same hop share for all uplinks | A wide uplink needs under a tenth for its round, so a fixed 53% would waste much of it |
| No maximum share | A GPU behind 100 Mbps gave hops 82%, and 10 to 46% of its contribution arrived in time. The share is now at most two thirds |
| No minimum share | An uplink of 20 Mbps would carry no hops, although smaller contributions let it keep the pace |
| Rounds before hops in the uplink | A round occupies 40 Mbps for a minute, and every microbatch through that replica would wait in each stage |

The share is one of the pacer's recent peak rate. A pacer drains a queue at a small part of its rate, and a hop that was charged at that rate blocked the next ones.

## The result

The goal of 85% is **missed**. At 0ca043f7, seed 1 reached 61% in the second half of 4,800 emulated seconds, and 71% in an earlier span of five steps.
Seed 2 reached 83% at 57cf3277, with steps of 193 s. The run of seed 1 lost the rest as follows.

- In the slowest stage, a sixth of the hops were in contributions that arrived late. The probable cause is that fetches of optimizer states take a third of an uplink whose hops take the other two.
- The leader moved one slow replica into that stage in almost every step. Each move reassigns tiles, whose states are then fetched.
- A GPU behind 300 Mbps equals over twenty ordinary desktops, so stages of twenty stay unequal. One had 18% more than the mean.
- Machines with 10 Mbps ran at a fifth of their limits.

A trial on 57cf3277 sent every contribution with the priority of a reduced one. Seed 1 then reached 81%, but seed 2 had 8,400 tokens/s instead of 9,700 until a fault of the simulator ended it. That is inconclusive, so it was not adopted.

## A second attempt

It is **unfinished**: a run needs 30 minutes of CPU time, and none reached the second half that the benchmark measures. These figures are simulated, from steps 5 to 8, one run each.

| Finding | Change |
|---|---|
| In a late contribution, hops, the contribution and fetches had the uplink for 38, 7 and 22 s | Denying fetches their share did not suffice, since bursts of hops then took 109 s of 149. A late contribution now overtakes hops, and 97 to 100% of each class's hops were delivered |
| A GPU's capacity was confirmed 1.6 times higher in each step, so the first plan moved it as a desktop. Seed 2 ended that plan with stages of 3.9 to 9.2 hops a second | A growing share is extrapolated by a step. The plan was still wrong, since the leader averages over four steps |
| With stages of 5.8 to 7.3, seed 1 saved 3.7 to 4.2 hops a second. GPUs behind 300 Mbps ran at half of their reported capacity, and starts fell by 40% during rounds | None. A window of 2.4 times the size gave 3.9 against 3.8 in the one step that it reached |
| On bare queues, routers reach 0.92 since they enforce shares by [credit](delivery.md), against 0.94 | None. Six constants of the router left it between 0.88 and 0.935 |

`benchmarks/alternatives/fleet_window.patch` has the larger window, and an average that restarts when a capacity is confirmed. Neither has a result.

## Why each class waits

Simulated at c72b20d6, in the middle stages of seeds 1 and 2, from about 1,750 to 3,000 emulated seconds. Shares are of the capacities that the replicas measure, and times of their compute threads.

| GFLOP/s; Mbps | A hop, s | Of the capacity | Used | Computing passes | No microbatch | Partial input | Uplink |
|---|---|---|---|---|---|---|---|
| 24,000; 300 | 0.6 | 31% | 88% | 83% | 0 | 10% | 0 |
| 24,000; 100 | 1.5 | 20% | 92% | 31% | 10% | 42% | 11% |
| 24,000; 40 | 4.5 | 8% | 86% | 9% | 48% | 20% | 18% |
| 2,400; 100 | 4.8 | 10% | 89% | 78% | 11% | 2% | 0 |
| 2,400; 40 | 4.9 | 17% | 75% | 65% | 17% | 3% | 3% |
| 800; 40 | 14 | 8% | 57% | 48% | 40% | 1% | 0 |
| 800; 20 | 14 | 4% | 40% | 34% | 55% | 0 | 1% |
| 800; 10 | 18 | 3% | 20% | 14% | 79% | 0 | 1% |

- **A GPU's wait for a partial input costs little.** Its uplink is its limit, and it reaches 86 to 92% of that.
- **The slowest machines wait because the router minimizes delay.** A hop takes them 14 s, and the queue of any faster replica is under 5 s. They are 55% of the machines but 15% of the capacity, so their idle time is 8% of the fleet's.
- **Unequal stages cost as much.** The slowest stage had 93% and 87% of the mean capacity, and carried 84% and 78% of its own. Saved hops confirm a capacity only by doubling, so the first plan moves GPUs by wrong figures.
  A moved GPU then starts again at the median: one carried 4 to 9% of its capacity for four steps, and 82% in the sixth.
- **An audit can take a GPU for most of a step.** Two in one stage spent 70% of one step so, their queues reached 74 and 91 s, and the goodput fell by a third for two steps.

| Trial, one seed each | Goodput, of the mean stage's capacity | Outcome |
|---|---|---|
| `queue_factor = 3`, a window of 2.3 times the size | 79% against 80%, over three steps | The slowest class rose from 17 to 31%, and the fast ones only queued longer. Rejected |
| Every reported capacity is believed after one saved step | 83% against 65% from step 5 on, and 88% from step 9 on. One plan balanced the stages to 96% | An upper bound: one cheater could then attract a stage's traffic |
| A moved replica keeps its confirmed capacity | Not built | It is safe, but shortens only the start of a fleet whose GPU equals 25 of a stage's 20 machines. Neither the client's desktops nor its stages of 170 have that problem |

The goal is still **missed**, and nothing was changed for it. At 3d4b637a, `benchmarks/fleet.py --duration-s 480` gives 80, 79 and 79% of the limits for seeds 1 to 3, with round trips of 18 to 20 s.
The weakest stage has 90 to 94% of the mean limit, and the slowest three classes reach 28 to 57% of theirs. These runs are not paired with earlier ones, so they show no gain of any change.

## What limits fast desktops

A desktop of 2,400 GFLOP/s at 40 Mbps uploads 731 MB in a step of 164 s (projected): 384 for hops, 287 for its round, and 60 for checks. Joiners take 11 more.

| Change | Gain, projected |
|---|---|
| An offset for each update, so that no check downloads tiles of an offset's terms ([disk-wear.md](disk-wear.md#an-offset-for-each-update)) | 50 MB less for each check |
| `pass_audit_share` of 0.25 instead of 0.5 in `20b` | 31 MB less a step. A forger of every pass whom no screen notices is found after 158 hops instead of 88; its expected credit is still negative, since the rate of update audits is unchanged |
| No churn and no flags | 6% more goodput. `plan` had 14%, since it charged every update that a flag drops as lost, although replicas repeat those backward passes |

What remains is the hops' bits and the contribution's. Checks could save at most another 8% of the uplink.

## The rules of 0.6.0

A replica's **capacity** is the hops a second that its compute or its uplink allows, whichever is lower. Long passes overtake a round's uploads, so they get
only the share of the uplink that lets a full contribution and publication finish within 75% of `step_interval_s`, at most two thirds, and in a middle stage at least 53%.
A GPU behind 40 Mbps therefore counts as one fast desktop, and behind 300 Mbps as seven.

The leader balances the stages' summed capacities, and a replica that it moves keeps its capacity until the new stage has confirmed it. A supervisor gives a fast sender up to 32 successors,
and tells each sender the **share** of its microbatches that each successor should get, so that every receiver's load follows its capacity.

## Two speeds in 0.4.0

`scenarios/emulated_mixed_speeds.toml` emulates 24 stages of 6 without faults, and half of its machines are twice as slow. Each version ran once, on its own machine with 8 cores.
Capacity is that of a mean stage which only computes hops and recomputes every trace. With all traces kept, it would be a third higher.

| Emulated | 0.3.0 | 3663c7d |
|---|---|---|
| Share of the capacity: the whole run; its second half | 49%; 51% | 75%; 95% |
| Honest hops unpaid | 2.7% | 1.3% |
| Saved steps; held-out loss of the `tiny` model | 37; 1.95 | 25; 2.23 |

The scenario removes the limit by the critical batch, so longer queues buy goodput with fewer steps. So short a run has a worse loss for that.
