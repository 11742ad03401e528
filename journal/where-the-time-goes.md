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
