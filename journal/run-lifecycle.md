# Divergence, rollback, restore and the end of a run

## Problem

In 0.2.0, `admin learning-rate` accepted 100 times the rate. The run saved the diverged steps, then empty ones, and every
node deleted the last good snapshot. Training went on past `total_steps` with 16% of the credit pending for ever. A restore
reused step numbers, and 1,759 hops became final twice.

Figures are **measured** with `tiny` in 2 stages of 3 replicas on one core, unless they say otherwise.

## Noticing a divergence

| Option | Verdict |
|---|---|
| The last stage's training loss | Rejected: workers report it, so one cheater could pause the run |
| The referee decides from its memory | Rejected: a restart forgets the reference, at the worst moment |
| Held-out losses in the log, and a pure rule in the leader | Chosen. One small entry an evaluation; it also gives the dashboard its history |

The rule: three values in a row above the best of the latest 256, by max(0.5 nats, 25%), or one that is not finite.

| Trace | Result |
|---|---|
| 24 testbed runs, 912 evaluations; 17 had cheaters | No pause. The worst single value used 77% of the margin, the worst three in a row 21% |
| 24 stages of 3 on three cores, 17 steps | No pause |
| Rate times 3 | 2.33 to 3.09; paused after 3 steps at that rate |
| Times 10 | To 5.67; paused after 5 |
| Times 30 | To 7.34; paused after 4 |
| Times 100, three coordinators | 2.06 to 13.4; paused after 3 |

A rule on single values would have been close to a false pause, hence three. All of these runs are shorter than 100 steps,
so the window is tested only on a synthetic slow rise. Three times the rate already ruins this model, so more than twice
needs a confirmation. The referee skips its idle time while a value is elevated.

## Rollback

- **As a large published update**, the difference to the old weights: rejected, since it is quantized and bounded by design.
- **As a snapshot step**: chosen. `update_root` is empty as for step 0, the leader requires the old weights root, and three
  hosts prove storage as usual. Followers start their history at that step.
- **Waiting K steps** for old work to expire would admit gradients of the diverged weights. `min_version` makes them stale at once.
- At `20b`, 4,000 downloads of 3.3 GB from the referee would be 13 TB. Eight replicas a stage download before the commit,
  640 GB, and the others from them (**projected**; no large stage was rolled back).

`admin rollback` took 1.4 to 1.9 s, and `admin finish` 2.5 to 3.1 s, in three runs. The checker accepted 11 rollbacks amid
random faults in 60 **simulated** seeds.

Two things that I had not expected:

1. Each step's entry fixes the next rate. "Roll back, then correct the rate" would apply the bad rate once more to the good
   weights. A rollback therefore reverts a rate that was raised after its target.
2. The loss spiked after a rollback, once by 0.59 nats: the full rate meets zero momentum. The rate now warms up again.

| Rollback to step 10 at step 13, seeds 1 to 3 | Peak above the restored loss | Loss at step 24 |
|---|---|---|
| Full rate | 0.32, 0.40, 0.22 | 2.45, 2.45, 2.41 |
| Warm-up over `warmup_steps` = 2 | 0.12, 0.04, 0.19 | 2.39, 2.38, 2.40 |

**Retention.** At 200 s a step, the referee's 64 recent steps cover 3.6 hours: less than a night. All of 72 hours would take
10 TB. It now also pins step 0, the best recent step and two milestones at each of three spacings: at most 9 segments, 1.1 TB,
reaching back 19 to 38 days (**projected**).

## Empty steps

Requiring work in every stage, or making the first stage wait, can deadlock: the last stage fills `max_unsaved_updates` and
stops accepting, and only a save frees it. So the leader refuses only a step that is empty in all stages, and a stage
discards its empty record when work arrives. Lease quotas were renewed only by saves, and needed a second renewal for this state.
The one exception follows [the overturn of a whole stage](bugs/0.6-overturned-stage-saves-nothing.md).

## The end

Audit outcomes travel in stage records, and no step follows the last. Saving empty steps for them would break `total_steps`,
so they have an entry of their own. They must count once: the leader accepts one only from a supervisor that has seen every entry.

My first version finished as soon as the audits were closed. Workers then exit, possibly before the referee has the last
step, which leaves the model only on stopped home computers. The run now waits for the referee's evaluation of that step.

## Restore

A backup cannot know what the old lab did afterwards.

| Option | Verdict |
|---|---|
| Continue at the backup's step | 0.2.0: repeats numbers, and pays pending credit twice |
| Jump to the next million | Two restores of one backup collide |
| Jump past elapsed time over the minimum step interval, doubled | Chosen. Later restores start above earlier ones. It trusts the operator's clock, outside the five promises |
| Use a later log, and roll it back to the backup's weights | Chosen where one survives; the backup records where to look |

Without a later log, pending credit is void and listed: paying it again cannot be undone, and compensating it can be done at any time.

## The rules of 0.6.0

### Pauses

`admin pause` and a divergence stop the leases, and save one last step. Its cutoff moves behind the microbatches in flight, so a worker that then leaves loses no hop.
It waits up to one more interval for slow microbatches and for a paused node's updates. A worker that is disconnected at that cutoff keeps its hops for the step after the resumption.

### Divergence

The run saves one last step and pauses when the first dataset's held-out loss is not finite, or when three in a row exceed the best of the latest 256 by 25% and by
0.5 nats. The low rate after a rollback lowers the loss for a while, so the alert says if the best loss is from that warmup.
A new mix keeps that reference, so one that raises the first dataset's loss that much pauses the run too.
The alert names a retained step with a low loss. Roll back, or accept the loss with `admin resume`. `pause_on_divergence = false` turns this off. Nothing watches
the loss while every referee is down.
