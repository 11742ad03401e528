# What a flag or a departure costs

**Problem.** At the target swarm's rates of churn and cheating, 0.2.0 lost 19% of its goodput and left 13% of honest hops unpaid.
The targets are 92% of the calm twin's goodput, under 3% unpaid and under 2% of `(batch, stage)` pairs missing.

## The unit of exclusion

An update is the sum of many hops, and one hop that crossed a flagged node excludes it. With 8 replicas a stage, an eighth
of the microbatches cross a given node, but nearly every update contains one.

| Option | Decision |
|---|---|
| Smaller updates | Each costs a quantization, a signature and evidence in every calm step too |
| Subtract the excluded hops' gradients | Not exact in floating point, so an audit could not replay the result |
| Keep the inputs of each hop, and repeat the backward passes of the valid ones | Chosen. The inputs are kept as evidence anyway, and it costs nothing until a flag |
| Send newcomers few microbatches until they pass an audit | Not built. A newcomer's first two updates are always audited, and the scenario's cheaters work honestly at first |
| Reuse the clean contributions when a flag redoes a round | Not built. With 8 replicas none is clean; with 167, 86% are, so it is worth building for that size |

The repeated passes run when the device is idle, so they delay no microbatch. The cutoff waits for them, by 0.6 steps times
the share of hops that were dropped; the next step would otherwise be nearly empty. The same mechanism saves the fresh
hops of a stale update.

| One run each | Tokens a second | Unpaid | Missing pairs |
|---|---|---|---|
| Measured: 240 s of `scale_model_churn.toml` with 8 cheaters, before | 2,923 | 22.3% | 17.3% |
| The same, with repeated passes | 3,264 | 14.4% | 7.5% |
| Its calm twin | 4,514 | 2.4% | 2.1% |
| Simulated: six stages of `emulated_20b.toml` for 130 s, before | 2,949 | 3.3% | 2.1% |
| The same, with repeated passes | 3,340 | 1.7% | 0.6% |
| The same, once backups no longer starve ([priorities](optimizer-state.md)) | 2,882 | 2.6% | 1.2% |
| Its calm twin | 3,304 | 0.9% | 0.6% |
| Measured: 320 s of `emulated_20b.toml` with 4 flags, whose workers waited 0.63 s a second for a core | 836 | 8.5% | 6.5% |

The first three runs used nine worker machines of two cores, whose workers waited 0.35 s a second for a core.
**They miss all three targets**, at 72% of the calm goodput. The hops that did cross a flagged node are lost by design:
a pair of flags took 24% of a step, and this short run has a flag every 30 s. With 8 replicas, the weakest of 24 stages
also limits the goodput after each departure.

## Unpaid hops by cause

A hop counts once its forward pass has run, so one gradient that is dropped near the last stage wastes a hop in every
stage before it. Simulated: the shape of `scale_model_churn.toml` in 8 stages, without cheaters, 50 s, one seed.

| Cause | Before | Leases renewed at each commit |
|---|---|---|
| The gradient missed its last cutoff | 6.5% | 1.5% |
| The hop's own replica was killed | 0.5% | 0.3% |
| A later replica was killed | 0.2% | 0.1% |
| All | 7.3% | 2.0% |
| Tokens a second | 3,177 | 3,471 |

I had expected faults to be the largest cause. It was the first stage's buffer of leases: microbatches started up to 1.4
steps after their lease's step had been replaced, and so had a third of their time left. Only runs with long passes renewed them.
The old leases now serve until the new ones arrive, so the pipeline never waits. The log reissues the discarded batches.

With that, and with [shorter saves](save-time.md), which leave less work unsaved. Simulated, one seed each:

| Scenario | Goodput of the calm twin | Unpaid; calm | Missing pairs | Resets |
|---|---|---|---|---|
| `emulated_20b.toml` for 170 s: 4 flags, 39 departures | 95% | 2.6%; 0.5% | 0.8% | 0 |
| The shape of `scale_model_churn.toml` in 12 stages for 110 s: 3 flags | 93% | 2.9%; 0.7% | 1.4% | 0 |
| The same in all 24 stages for 130 s: 6 flags, 100 joins | **89%** | **5.0%**; 0.3% | 1.5% | 0 |

In the first row, 1.1% of the hops had crossed a flagged node, 0.8% belonged to gradients that were dropped further on,
and 0.4% were lost with a killed replica. The first and last of these follow from promise 4, which pays only saved hops.

**The last row misses two targets.** At 108 s, 1.4% of its hops had crossed a flagged node and 0.9% were a killed replica's own.
Another 1.5% waited for a gradient that never came, probably because a killed replica held the microbatch. A replica could
acknowledge a gradient only after its backward pass, so that the sender starts a repair. That is not built.

## Restarted workers that never worked again

At 4,000 workers, 19 restarted workers of 0.2.0 never returned. That run was not reproduced, but three faults have this
symptom, and all are fixed.

- **Catch-up never reached the latest step.** Published updates were served as bulk traffic, which a busy uplink starves,
  so a joiner downloaded them more slowly than the run saved them. They now have the priority of other fetches.
- A replica that was overdue for an audit stayed excluded after its restart (found by reading).
- The testbed could wipe the directory of a worker that had already restarted (reproduced once in 0.2.0).

With 22 restarts among 36 workers, the slowest returned in 2.8 s (measured, one run).

## Departures and moves

- Placement counted leaving and moving replicas as capacity, so joiners went to the wrong stage. It now counts what each
  stage is about to have.
- Moves could leave a donor with three replicas, one departure from a pause. A donor now keeps five, unless the receiver
  has fewer.
- That count first treated a draining mover as a host of its next stage. A stage with one host then looked able to save,
  so the move waited for a step that could not come, and the run stalled for good. A mover now adds only capacity.
- A mover hands over its tiles and their states before it moves.
- A holder that leaves while the step waits for other stages is replaced by another challenge, and no longer by a redo.

## The slowest cases at peak load

Measured, one run of 240 s: three stages of 120 `tiny` replicas, 90 to 225 times slowed, and three coordinators. Workers
waited 0.29 s a second for a core. The median step took 6.8 s. There was no violation and no flag, but 5 states were reset.

| Case | Measured | Target |
|---|---|---|
| 40 replicas of one stage are killed, and later 30 of another are frozen: last microbatch routed to each | 2.0 s at most | 3 s |
| Gaps between saves after the kill; until the stage is refilled and working | 7.1 and 7.3 s; 35 to 40 s | No stall |
| Gaps between saves after the leader's crash | 9.6 and 12.1 s | Two steps lost |
| Save time: median; slowest; slowest but step 1 | 3.4; **16.0**; 6.9 s | Twice the median |
| Join time of 40 joiners: median; slowest | 5.1; **60.6 s** | Three times the median |

Step 1 was redone once while the workers were still starting. The freeze also redid one round.

Every joiner had its weights within 7.3 s, and 12 then completed no hop for 17 s or more. One that I traced could not
rebase for 45 s, so its compute thread was blocked. The testbed multiplies each job's CPU time by the slowdown, so a one-time
cost of 0.2 s would explain it. A lazy import of 20 ms was the only such cost on another machine, and is now preloaded.
The cause is not confirmed.

A later run had 34 joiners among 3 stages of 8 with the same slowdowns (measured). Joins took 2.2 s in the median and 4.6 s at
most, and saves 1.0 and 1.3 s. The blocked compute thread did not recur. On `emulated_20b.toml`, joins before the first snapshot need only
the seed and the updates, and take 3.4 s. Later ones take 15 to 26 s (simulated), partly since a tile that is 22% of the stage comes from one source.

## The reference scenario in 0.2.0

`scenarios/reference.toml` has 72 `small` workers in 6 stages, uneven links and machines, churn, 4 cheaters, a stage that
loses a third of its replicas and a leader crash. Its **calm twin** has no churn, cheaters or events. The target is to reach
the twin's loss at 480 s within 1.15 times that time. **It is met: 0.98 to 1.05 times.**

Measured at commit d6da512, in three pairs of 600 s. Both runs of a pair shared 16 two-core machines at the same time, each
machine being one host ([testbed](../docs/reference/testbed.md#several-machines)). CPU pressure was 0.66, so the survivors of a failure inherit
some of its CPU time: this measures disruption, and understates lost capacity. `python benchmarks/reference.py` runs a pair
on one machine.

![Held-out loss of the reference scenario and its calm twin](images/reference-loss.svg)

| Pairs 1; 2; 3 | Reference | Calm twin |
|---|---|---|
| Time to 0.951; 0.924; 0.942, interpolated between 21 evaluations | 478; 504; 468 s | 480 s |
| Goodput, tokens/s | 22,524; 22,683; 23,985 | 25,410; 26,840; 28,253 |
| Loss at about 7M tokens | 1.24; 1.23; 1.21 | 1.28; 1.24; 1.27 |
| `dishonest_credit_fraction` (target under 0.001) | 0 | 0 |
| `honest_unpaid_fraction` (target at most 0.05) | 0.011 to 0.013 | 0.004 |
| `audit_compute_fraction`, probation included (steady-state target 0.03) | 0.041 to 0.044 | 0.039 to 0.041 |
| `missing_pair_fraction` | 0.007 to 0.008 | 0.002 to 0.003 |
| Longest time without a saved step | 7.2 s | 4.5 s |
| Cheaters flagged | 12 of 12, within 7.8 s of their first cheat | |
| Honest nodes flagged, promise violations | 0, 0 | 0, 0 |

Goodput is 11 to 15% lower with the faults. The loss barely shows it, because it follows the number of steps and the
learning-rate schedule more than the tokens in a step.

## Where the goodput goes under churn

A model that only sums the working replicas' capacities reproduces most of the loss. Its cells are the weakest stage's capacity over the initial mean, with the scenarios' own arrivals, departures and cheaters.

| | `scale_model_churn.toml` | `emulated_20b.toml` |
|---|---|---|
| The calm twin | 0.91 | 0.93 |
| All present machines, if they could be divided freely | 1.02 | 0.95 |
| Instant joins and moves | 0.98 | 0.91 |
| Joins and moves that take 3 s | 0.85 | 0.85 |
| The joins as measured (3 and 15 s), without moves | 0.83 | 0.75 |
| The same with moves that drain for three steps, as first built | 0.76 | 0.71 |

Removed machines therefore cost at most 5%. The rest is granularity: a departure takes an eighth of a stage, and one happens every 1.25 or 4 s. With joins of 3 s, the model allows 92 to 93% of the twin
before any work is lost and before newcomers' audits, which took another 12% of the compute in the longest pair.

| Change | Gain by itself (measured, one run each unless stated) |
|---|---|
| A small snapshot comes from all sources. An emulated joiner had fetched 3.3 GB from one | The 90th percentile of a join fell from 23 to 8 s |
| The window follows each stage's capacity over eight steps | None in goodput, on machines that were 7% slower in that run |
| Updates are submitted 1.6 instead of 1.2 closing times early | 302 stale updates against 378 |
| Expiring hops overtake others, the cutoff awaits 98% of the returns and waits after a flag, and gradients in a killed replica's queue are repaired; not measured apart | See below |

Those last four changes (7b484fc) alternated with their parent on one machine with 32 cores, in 160 s of `scale_model_churn.toml`.

| | Before | After |
|---|---|---|
| Tokens a second | 4,122; 4,514; 4,513 | 4,349; 4,907; 4,929 |
| Honest hops unpaid | 5.7; 4.2; 4.6% | 4.1; 3.2; 2.9% |
| Missing pairs | 3.6; 2.4; 2.7% | 2.1; 1.9; 1.6% |

In an earlier run, about 1.5% of the hops had crossed a flagged node, and 1.2% were a killed replica's own. Promise 4 pays neither, so this scenario's floor is near 2.7%.

Faster passes then made it worse again: 7.0% were unpaid in 480 s. Updates had grown to 17 hops and audits to 23% of the compute, so little idle time remained to repeat the valid hops after a flag.
Those passes now have the priority of others, or a higher one when they expire.

A tile's first state after a start or a flag has no backup for about a step. Waiting for that backup before the commit would add 30 s to such a save with eight replicas of `20b` (arithmetic), to protect
one step's momentum, and was not built.

## Churn and cheaters in 0.4.0

Two scenarios have 192 workers in 24 stages, with the target's churn on their time scales and 16 cheaters. `scenarios/scale_model_churn.toml` trains `tiny` on slowed
workers. `scenarios/emulated_20b.toml` gives it the [emulated](../docs/reference/testbed.md#emulation) costs of `20b` on 40 Mbps uplinks, 60 times faster.

The calm twin has no churn and no cheaters. Each run was measured once, on eleven machines with 31 cores, which were short of CPU time. None had a violation or an honest flag.

| | Goal | `scale_model_churn.toml` near 4628edb; its twin | 240 s of `emulated_20b.toml` near 5ddccdb; 150 s of its twin |
|---|---|---|---|
| Tokens a second | 92% of the twin | In the first 270 s, 5,411; 7,301: **74%** | After the first 40 s, 2,066; 2,272: **91%** |
| Honest hops unpaid | Under 3% | **7.0%** | 2.95%; 1.5% |
| Missing pairs | Under 2% | **4.7%** | **2.1%**; 1.2% |
| Optimizer states lost | None | **1** | 0; 0 |
| Save time, p99 over the median | At most 2 | **3.1** | 1.4; 1.9 |

The first twin lost a machine after 270 s. Both pairs predate a fix for the hops that a flag makes stale, which is not measured yet. Three runs of 160 s at 7b484fc, on one machine with 32 cores, left 2.9 to 4.1% of the
hops unpaid and 1.6 to 2.1% of the pairs missing. Goodput counts the weakest of 24 stages, each of which has only 8 replicas; [the journal](cheap-faults.md#where-the-goodput-goes-under-churn) accounts for the loss.

On 32 idle cores, three runs of `benchmarks/headline.py --scenario scenarios/scale_model_churn.toml --duration-s 150` at c3ae46a had 5,699 to 5,893 tokens/s. They left 2.7 to 3.4% of
honest hops unpaid and 1.2 to 1.8% of pairs missing, and lost no optimizer state. Only three of the eight groups of cheaters start that early, and no calm twin ran.
