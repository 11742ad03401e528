# Where the time goes

**Method.** `benchmarks/time_table/collect.py` reduces each machine's events, and `report.py` prints these tables and others. All figures are measured, in one run each, unless labelled.
The machines are virtual, their traffic crosses user-space tunnels, and other tenants took a median of 11% of their CPU time, and up to 45%.

## Questions, written before each run

1. *Calibration, three stages of 417 on 80 cores.* What do a worker and a supervisor cost at the full width and the full rate of microbatches, with sketches and 40 tiles a stage?
   That sizes the next run. 120 such workers already overload three shared cores, and 1,251 do not fit on one machine.
2. *10,008 workers.* Which phase of a step takes the time when the workers are busy, and which process of the lab saturates first?
3. *The same size for five minutes, after the lab's fixes.* Does the lab now keep up, through cheaters and a failover? What would break the long run?
4. *Three stages of 417 again.* How long is a save once each of the few aggregators is charged only a real one's uploads?
5. *The long run and its calm twin.* Do churn, cheaters and failures cost under 15% of the steps, and do the promises hold?
6. *The same two runs with the release.* Four fixes have been shown only with tens of workers: repeated gradients, full drains, the request for a missing plan, and optimizer states across a partition.
   Does a partition still stall a stage of 417, whose plan travels through a relay tree? Can the supervisors and referees afford a sampled check of each contribution? What share of the steps and of the pay do faults cost now?
   These depend on the stages' width and on 24 stages' load on the log, so a smaller swarm does not answer them. The twin is repeated, since the fixes change its rate too, but stops at 600 s.

## The scenario, and what it is not

`scenarios/scale/busy_10000.toml`, whose later changes are listed below, has 24 stages of 417 real worker processes, whose passes and uploads cost what those of `20b` do, on a clock that runs 12 times faster. A mean hop lasts 2 s, and a step at least 16 s.
Speeds differ by 2.5 times, and uplinks are 20, 40 and 100 Mbps. Churn is 15% an emulated hour. Rounds use sketches.

| It has | `20b` has | Because | So |
|---|---|---|---|
| 18 tiles a stage, and 34 at the ends | 960, on 160 aggregators | Calibration: 36 tiles saturated 8 cores with 157 workers (run-queue wait 0.33) | An aggregator uploads 9 times its real share, and the cost of messages for each tile is hidden |
| Whole passes, and `max_staleness = 8` | Four chunks, and 2 | Chunks triple the messages and jobs of a hop | A round trip lasts six steps instead of one, so a flag or a departure hits more work in flight |
| A lab at real speed | | Only workers are emulated | **The lab gets 10 times the updates, checks and steps a second of a real run, and 3 times its microbatches** |
| 10,008 new keys at once | Arrivals over weeks | | Every update is checked at first |

I had guessed that tiles were the workers' main cost. Halving them and slowing the hops by a third moved a worker only from 0.0285 to 0.027 cores: the checks of new keys and their connections cost as much.

## The first table

Commit 3087aa68, on 88 machines with 692 cores, for 420 s. The lab had 5 coordinators and 24 supervisor hosts on five machines of 8 cores, and 3 referees. Workers were not starved: the median run-queue wait was 0.006.
250 cheaters started at 220 s, and 250 more at 300 s. **The run saved 3 steps where 26 were possible, because the lab collapsed.**

| | Measured | Limit | How the limit is counted |
|---|---|---|---|
| A step | 57, 33 and 213 s; none in the last 117 s | 16 s | The configured interval. A save overlaps the next step's hops |
| A save, from the cutoff to the commit | 40, 25 and 203 s | 4.5 s | A 217 MB contribution and an even share of a 53 MB publication, on the median uplink |
| Workers' time in passes, from 90 to 216 s | 54% | 98% | All but the time of local updates |

Step 2 was the only one with work in every stage and a healthy lab. Times are seconds after its first cutoff.

| Phase | Of | 50% | 90% | Last | Why the last were last |
|---|---|---|---|---|---|
| Hops: the last update is submitted | 9,908 workers | -1.1 | 0.4 | 1.6 | Their stage's cutoff was later |
| Cutoff and admission of updates | 24 stages | 1.0 | 1.5 | 1.9 | Waiting: their hosts learn of the previous commit at different times |
| The plan arrives | 9,908 workers | 2.4 | 5.7 | 17.9 | Twice as often on the tenth of the machines with the longest run queues; not on thin uplinks |
| Aggregation | 460 aggregators | 9.8 | 14.6 | 22.4 | A slower machine: 65% were on that tenth |
| Contribution, acknowledged by every aggregator | 9,887 workers | 13.9 | 23.0 | 39.8 | Waiting for the slowest aggregator. They resemble the other workers |
| The result is announced | 24 stages | 15.9 | 19.3 | 20.8 | Waiting for the slowest of 18 aggregators |
| Storage proof | 24 stages | 17.2 | 19.9 | 20.9 | The same |
| Publication: the result is stored | 10,035 workers | 17.3 | 20.8 | 27.4 | The same |
| Verification of the tiles | 24 stages | 18.4 | 21.8 | 24.2 | More work: the first stage has the embedding's tiles |
| Lab copy | 24 stages | 18.7 | 21.8 | 24.2 | It added at most 0.5 s |
| Commit, proposed at 24.3 and logged at 25.1 | 29 lab processes | 28.8 | 31.6 | 168 | Waiting for the log's pages. The last was the fault below |
| Apply | 10,302 workers | 29.2 | 32.5 | 122 | Waiting for their supervisor. A fifth of the last tenth had just arrived |

In step 3, with connections open, the first rounds of the healthy stages had a result at 7.5 s, a proof at 9.2 s and their replays at 12.5 s (medians). The two end stages took 21 and 24 s, waiting for replays.

| Request | Count | 50% | 99% |
|---|---|---|---|
| A microbatch's round trip, whose passes take about 40 s | 36,573 | 97 s | 152 s |
| Admission at the start | 9,508 | 0.8 s | 3.8 s |
| Admission of a later arrival | 1,028 | 20 s | 210 s |

| Honest workers' time | 90 to 216 s, before the cheaters | 50 to 420 s |
|---|---|---|
| Computing passes; local updates | 54%; 1% | 41%; 1% |
| Computing audits; repeating passes after a flag | 23%; 0 | 24%; 9% |
| Waiting for a microbatch; for the own uplink; for the supervisor | 19%; 1%; 1% | 20%; 1%; 2% |
| Sending, concurrently: hops; rounds; replies, which are mostly evidence | 6%; 4%; 16% | 5%; 4%; 16% |
| Disk, concurrently | 0.4% | 0.4% |

| Lab process, 90 to 216 s | Cores | Where they go |
|---|---|---|
| Leader | 0.91 | Messages and pages of the log for 27 followers; no function has a tenth |
| Other coordinators | 0.44 to 0.48 | Each follower asks every coordinator for each page. 8% is a sweep of idle connections |
| A supervisor host; that of the last stage | 0.26 to 0.34; 0.49 | 17% follows the log, and 16% is the tick. The last stage spends 23% on claims |
| A referee | 0.16 to 0.22 | |

### Why the lab collapsed

1. **Checks are 98% of the log.** 3,265 `AuditsRecorded` entries had 106 MB, about 1.3 KB a check, and 32 processes read and apply each.
2. **A follower that falls behind never recovers.** One lab machine lost 36% of its CPU time to other tenants. Its coordinator spent a third of its time decoding pages from etcd, fell 140 s behind, and grew to 3.5 GB. A second one reached 2.7 GB later.
3. **Its supervisor hosts kept their stages, and started them over.** One began step 3's round six times, under new round ids. The other stages were prepared after 24 s, and waited.
4. **Moves then spread the overload.** After I had stopped that machine, at about 260 s, step 3 was saved at 303 s. Then some hosts took two or three stages, while others had none. Each move registers 417 workers again, and those hosts saturated too.
5. **The overload sustains itself.** A key's audit rate falls only with saved work, so without steps every update stays checked. 78,000 attempts were deferred, 65,000 of them by referees whose queues were full.

So the workers mostly computed, and the step waited for the lab. With a healthy lab, the save is five times its limit, and most of that is the wait for each stage's slowest aggregator.

## After the lab's fixes

The leader now merges and paces the entries of checks, and pushes each entry to the hosts. A coordinator catches up with one read at a time, and a lagging host keeps its sessions.
This run had the same size and lasted 350 s, but two other things changed, so it does not isolate those fixes. The audit rate of new keys was capped at 10% for the first 200 s, and the coordinators had the five least disturbed of eight machines.
100 cheaters started at 150 s, and the leader crashed at 250 s. Neither checker found a violation.

| | Before | After |
|---|---|---|
| Steps without a flag; their saves | 33 and 213 s; 25 and 203 s | 21 s; 14 to 17 s |
| Steps with 7 to 9 flags, each of which repeated all its rounds | | 26 to 68 s |
| Cores of the leader; of a host; of the last stage's host | 0.91; 0.3; 0.49 | 0.29; 0.28; 0.39 |
| From the proposal until 90% of the lab has the commit | 7.3 s | 0.5 s |
| Admission of a later arrival, 99% | 210 s | 2.7 s |
| The log | 106 MB in 420 s | 51 MB in 350 s |

The bottleneck moved to the replays of tiles: the median stage had its proof at 11 s and its replays at 16 s, and the last stage at 23 s. In the step of 68 s, one replay took 50 s, while the other stages were prepared within 24 s.

Two parts of that were the scenario's. A step of 21 s was the slowest round trip divided by `max_staleness`, which is now 14. And each of 18 aggregators was charged nine times too much for its publications and states, so `aggregator_count = 160` now divides those.
That also undercharges the relays, by 0.7 s a step. With it, three stages saved in 10 to 13 s without flags. `queue_factor` rose from 0.5 to 0.8, because workers had waited for microbatches 23% of the time.

## The second table: the long run and its twin

Both ran side by side at 42af1a2c, each on 86 machines of 8 cores. The coordinators had the five least disturbed of eight machines. Median run-queue waits were 0.026 and 0.017, so neither run is void.
The run trained until 2,016 s and then finished; the twin was stopped at 880 s, to fit the machines' budget. Both lifted the audit cap at 400 s. The tables start at 300 s, when the pipeline is full.
The 500 cheaters started in groups from 420 to 1,320 s, and returned 600 s after a flag. They had every strategy but the seven that need a particular swarm.
The leader crashed at 330 s, a third of stage 9 fell silent at 700 s, a directory of the store failed at 900 s, a referee at 1,100 s, and the partition began at 1,400 s.

| | Twin | With faults | Limit |
|---|---|---|---|
| A step: median; longest | 17.1; 23 s | 19.3; 156 s | 16 s, the configured interval |
| A save: median; longest | 12.0; 15.1 s | 16.2; 154 s | 4.5 s, counted as above |
| Microbatches saved a second | 146 | 122 | About 240: the measured hops for each second of passes, with 94% of the time in passes |

| Seconds after the first cutoff: 50%, 90%, last; medians over the steps | Twin | With faults | Why the last were last |
|---|---|---|---|
| Hops: the last update is submitted | -1.8, -0.9, 0.3 | -1.5, -0.7, 0.2 | Their stage's cutoff was later |
| Cutoff and admission of updates | 0.1, 0.4, 0.5 | 0.1, 0.3, 0.4 | |
| The plan arrives | 0.2, 0.5, 1.9 | 3.3, 3.9, 6.8 | A fault: 59% of the rounds were repeated for a flag |
| Contribution | 4.0, 4.5, 10.2 | 4.3, 5.3, 11.4 | Thin uplinks and the busiest machines, each twice as often as others in the twin |
| Aggregation | 4.9, 6.0, 8.6 | 5.6, 7.2, 10.8 | A slower machine: three times as often on the busiest tenth in the twin |
| The result is announced | 6.7, 8.1, 8.8 | 7.6, 9.5, 11.4 | Waiting for the stage's slowest aggregator |
| Storage proof | 7.0, 8.4, 9.1 | 7.9, 10.1, 11.8 | The same |
| Publication: the result is stored | 6.9, 8.5, 11.6 | 8.3, 12.2, 15.9 | The same, and revised results |
| Verification, and the lab's copy | 9.2, 10.2, 11.4 | 10.9, 13.3, 15.6 | More work: in the twin, the first stage was last in about half of the steps |
| Commit, at each lab process | 12.1, 12.3, 12.5 | 16.3, 16.4, 16.8 | |
| Apply | 12.4, 12.9, 17.4 | 16.7, 17.2, 44.8 | Arrivals, four times as often as others |

| | Twin | With faults |
|---|---|---|
| Round trip: 50%; 99% | 111; 158 s | 113; 186 s |
| Admission of an arrival; its first complete hop: 50% and 99% | | 0.4 and 10 s; 46 and 121 s |
| Computing: passes; updates; audits; repeated passes | 59%; 6%; 4.5%; 0 | 56%; 5%; 5.4%; 3.3% |
| Waiting: for a microbatch; for the own uplink | 19%; 10% | 21%; 7% |
| Sending, concurrently: hops; rounds; evidence and other replies | 6%; 19%; 5% | 6%; 15%; 7% |
| Disk, concurrently | 0.8% | 0.8% |
| Mean cores: a coordinator; a host; the last stage's host | 0.19 to 0.33; 0.29 to 0.55; 0.64 | 0.27 to 0.43; 0.33 to 0.45; 0.48 |

### Against the goals

| Goal | Result | |
|---|---|---|
| 100 steps, at 70% of the capacity | 92 steps. Workers computed 70% of the time, but passes alone took 56% | **Missed** |
| No violation, honest flag or honest void credit | None, in both checkers. The independent one traced all 6.3M saved hops. One tile lost its optimizer state | Met |
| Most credit is final, and none for a detected forgery | 98% of the honest credit is final. Undetected forgeries earned 5,628 of 6.3M credits | Met |
| 85% of the twin's steps and goodput | 96% and 93% while the twin ran; 88% and 92% from 900 to 1,200 s; **78% and 83% over the whole run**, against the twin's rates | **Missed** |
| The twin's loss within 1.25 times its time | 0.7 to 1.05 times at four losses. Both curves swing by up to 1.0 nats, and the twin ended before the partition | Inconclusive |
| Under 3% of honest hops unpaid | 1.7% of those with a backward pass (twin: 0.1%). **13.6% of those begun**, with those in flight at the finish (twin: 4.9%, without those in flight) | **Missed** |
| Traffic leaves a failed replica within 3 s | At most 1.6 s, in 2,797 failures, of which 145 were silent | Met |
| The slowest save takes at most twice the median | 9.5 times, in the partition. Three later saves took 2.2 to 3.3 times. Before it, at most 1.6 times | **Missed** |
| A failover costs at most one step | Steps of 18 s at the leader's crash, up to 28 s without a directory of the store, and up to 26 s without a referee | Met |
| Audits under 5% once keys have their escrow | In the twin, 4.2% of the compute from 800 s, and falling. With churn and cheaters, 5.3% at best, and 13% after the partition | **Missed** with faults |

Stage 9 lost 145 replicas silently within 50 s, and was back above 400 after five steps. 423 of 744 cheating keys were flagged; many strategies earn only penalties, or nothing if they never aggregate.

### What stands in the way

1. **The partition.** It cut off a quarter of the hosts for 60 s, from 3 s before a cutoff. Most stages were prepared within 25 s, but two rounds failed only after about 145 s, long after it had healed, with "no 3 hosts could exchange most tiles".
   [Many replicas never got the plan](partition-rules.md#the-stall). 39 flags then applied at once, repeated passes took 13 to 16% of the time for 200 s, and the next four steps lasted 30 to 56 s.
2. **Lost microbatches.** A round trip of six steps exposes each to every departure and flag in that time, far more than in a real run. But even the twin dropped 110,000 hops, mostly as `lost_downstream` and `gradient_timeout`.
   Its only disturbance was 521 dismissals, probably all moves between stages. That is not diagnosed either.
3. **A save is 2.7 times its limit without faults.** The median contribution, at 4.0 s, is at the limit. The rest is four waits for the slowest of several: aggregators (2.7 s), replays (2.5 s), stages (2.2 s), and then the commit (0.7 s).
4. **Forged contributions pay.** `bad_contribution`, `restart_when_checked` and `withheld_contribution` earned 99% of the forged final credit. Only 2 of their 21 keys were flagged.
5. **The lab's memory had not levelled off.** A host grew from 310 to 600 MiB in 1,700 s, in which 5,000 nodes arrived. Every lab process stores 6.2 MB of log a step.

The report's `honest_unpaid_fraction` was 0 for this run, which is wrong: after a finish it omitted the hops of the last leases, but counted their pay. It now omits only those of open leases. The 13.6% is from the same counts, 7,034,538 begun and 6,076,927 paid.
The finish took over 100 s, and completed only when the launchers stopped the workers.

## Why the calm twin lost microbatches

I suspected its 521 moves, because the first timeouts followed them by `max_staleness` steps. But it had only about 200 repairs, and its rate of timeouts was that of the run with 2,650 crashes.
71 real workers in 10 stages showed the loss before any move. The three lost microbatches that I traced ended with a backward pass within 0.3 s of its replica's contribution.

A contribution overtakes a queued gradient on the uplink, and lasts 3.4 s at 40 Mbps. The gradient's timeout of 3 s had allowed only for what was queued before it. The timeout cancelled the frame.
The sender then offered the gradient to its predecessor's predecessor, which found that the predecessor still held the hop, and discarded it. So every earlier stage lost the microbatch, silently.

| Option | |
|---|---|
| A timeout that stops while the frame is in the sender's queue | With an unknown rate, the transport cannot tell its own uplink from a slow peer |
| Repeat the gradient if the uplink is busy at the timeout | Misses the gradient that was partly sent |
| **Ask the receiver, and repeat while it holds the hop,** at most six times | It is the rule of activations, and also covers a reset connection. A silent receiver delays a repair by 1.5 s |

With that change alone, those 71 workers went from 2.5% of their hops unpaid to none (one run of 240 s each). The drains were too short as well, which cost far less: [placement.md](placement.md).

## The third table: the release, in a run that paused itself

Both scenarios ran unchanged at 147d81e0, side by side, on 86 machines of 8 cores each. Median run-queue waits were 0.014 and 0.008. **This pair answers only part of question 6, for three reasons.**

1. **The run with faults paused itself at 657 s,** because its held-out loss rose from 2.62 to 3.38 in five steps. I noticed only at 1,110 s, and ran `admin resume`. So it saved 73 steps, and stage 9's loss and the store's failure fell into the pause.
   The loss of this scenario oscillates without cheaters: that run had peaked at 3.49 in step 15, and the twin at 3.45 and 3.36. The pause probably followed such a peak, but a part of the cheaters in it is not excluded.
2. **Neither checker judged either run.** Starting the machines took a sixth of the budget, and the five coordinators' bundles needed minutes. The budget ended three minutes into the independent check, and the record was too large to keep.
   Nothing is known of violations, honest flags or credit. The last checked run of this size is the one above.
3. **The twin was stopped at 520 s,** for the same budget. Its rates come from 13 steps.

Next time: poll for a pause from the start, stop the scenario's oscillation (its rate is high for `max_staleness = 14`; not tested), and reserve ten minutes of one machine for the checkers.

| From 300 s | Twin | With faults | Before: twin; with faults | Limit |
|---|---|---|---|---|
| A step: median | 16.3 s | 18.1 s | 17.1; 19.3 s | 16 s |
| A save: median; longest | 11.0; 12.5 s | 13.5; 129 s, and 148 s for the pause's last step, which awaits the open microbatches | 12.0; 16.2 s | 4.5 s |
| The longest save in the partition | | 32 s | 154 s | |
| Microbatches saved a second, from 300 to 510 s | 164 | 156 | 148 in the twin | About 240 |

| Seconds after the first cutoff: 50%, 90%, last; medians over the steps | Twin | With faults | Why the last were last |
|---|---|---|---|
| Hops: the last update is submitted | -1.7, -0.9, 0.1 | -1.8, -0.8, 0.3 | Their stage's cutoff was later |
| The plan arrives | 0.3, 0.5, 2.4 | 2.8, 3.5, 4.6 | A fault: 52% of the rounds were repeated for a flag |
| Contribution | 4.1, 4.5, 10.4 | 4.2, 4.9, 8.3 | Thin uplinks and the busiest machines, each 2.5 times as often as others in the twin |
| Aggregation | 5.0, 5.8, 8.0 | 5.1, 6.1, 9.1 | A slower machine: three times as often on the busiest tenth |
| The result is announced | 6.1, 7.1, 7.9 | 6.5, 8.3, 11.1 | Waiting for the stage's slowest aggregator |
| Publication: the result is stored | 6.5, 7.5, 10.8 | 6.7, 8.7, 12.0 | The same |
| Verification, and the lab's copy | 8.8, 9.8, 10.5 | 8.5, 10.1, 12.4 | Waiting for the slowest replay |
| Commit, at each lab process | 11.2, 11.4, 11.5 | 13.6, 14.0, 14.4 | |
| Apply | 11.6, 11.8, 26.7 | 13.9, 14.6, 41 | With faults: arrivals, four times as often as others |

| | Twin | With faults |
|---|---|---|
| Round trip: 50%; 99% | 117; 178 s | 117; 560 s, across the pause |
| Computing: passes; updates; audits; repeated passes | 58%; 6%; 6.7%; 0 | From 1,900 s: 57%; 7%; 3.7%; 1.8% |
| Waiting: for a microbatch; for the own uplink | 19%; 10% | From 1,900 s: 20% for a microbatch |
| Sending, concurrently: hops; rounds; replies. Disk | 6%; 20%; 7%. 0.6% | Not separated from the pause |
| Mean cores: a coordinator; a referee; the last stage's host | 0.18 to 0.31; 0.21 to 0.30; 0.38 | 0.27 to 0.41; 0.27 to 0.35; 0.38, with the pause |

| Seconds | What happened | Of the twin's steps | Of its goodput |
|---|---|---|---|
| 300 to 657 | Churn, the leader's crash, 165 cheaters | 87% | 91% |
| 1,385 to 1,700 | The partition, and the flags that had waited through the pause | 79% | 59% |
| 1,700 to 2,011 | Churn, and all cheaters | 90% | 86% |
| 300 to 2,011 | With the pause | 55% | 53% |

| How the honest hops ended, over each whole run | Twin | With faults |
|---|---|---|
| Begun | 1,903,269 | 5,205,168 |
| Lost in a later stage, or timed out | 0.04% | 3.0%; it was about 4.7% |
| Dropped for a flag, a refused claim or a probe, there or in a later stage | 0.45% | 2.7% |
| Open when the worker crashed; when it left | | 0.9%; 0.03% |
| Open at the end | 11% | 2.3% |

Of the hops that ended, the twin dropped 0.55%, and the run with faults dropped or lost 6.8%. These omit completed hops that no step saved, which were 1.7% before, so **the goal of 3% is still missed.**
The twin could show only the timeouts of its first 280 s.

### What stands in the way now

1. **A round can still wait for its whole timeout.** The partition's stall is gone: its one failed round ended after 12 s. But in the first step after the pause, without a partition, stage 5's round failed after 120 s with "no 3 hosts could exchange most tiles".
   Its repetition took 8 s. One of its aggregators registered three times meanwhile, and the stage had 450 s of arrivals. It is not diagnosed.
2. **A round trip of seven steps multiplies each fault.** A flag voids its node's open microbatches in all stages: 392 flags, times about 20 microbatches, times 24 stages are 3.6% of the hops (estimated). With one step, as in `20b`, fewer are exposed.
3. **3% are still lost in later stages.** 70 real workers with churn but no cheaters had no such loss in 270 s, and 1.2% unpaid. The cheaters that drop microbatches are the likely rest; the record does not separate them.
4. **A partition costs goodput for 300 s,** although it no longer costs steps: the cut-off quarter's sessions and microbatches are lost, and passes are repeated.
5. **A save is 2.4 times its limit without faults,** for the same four waits as before.
6. **Checks of contributions are affordable, and lengthen the log.** 82,000 passed, and 26 keys were flagged for a contribution or its sketch. A calm step now adds 8 MiB to each process's disk, instead of 6.
