# A pilot's saves

**Problem.** In 24 stages of 6 replicas with the costs of `20b`, 0.5.0 saved 12 steps where 0.4.0 saved 53. The added bytes explained 100 s of a save of 660 s.

**Roofline.** A replica uploads 180 MB of contributions and 52 MB of tiles, and with [sketches](tile-sketches.md) 150 MB of sums: 80 s at 40 Mbps, or 110 s beside a fast machine's hops.
A step lasts half of a gradient's return time plus half of the save. The return takes about 330 s, so 80% of 0.4.0's steps allows a save of 180 s in the slowest of 24 stages.

## Where the time went

Simulated, 4 stages of 6 in `scenarios/pilot.toml`, one seed, 4 to 20 steps, medians in emulated seconds. Each row adds to those above. Other changes of the release came in between.

| Change | Result announced | Save |
|---|---|---|
| 0.4.0 | 53 | 85 |
| Every tile replayed from its inputs and its parent state | 53 | 472 |
| The auditor keeps the state, and no backup is sent | 54 | 285 |
| Sums with sketches. Audits get 1/17 instead of 1/3 of an uplink that serves evidence. The two were measured together | 56 | 186 |
| Machines at half speed aggregate too | 57 | 173 |
| Deferred replicas get their tiles after the evidence | 55 to 60 | 172 to 185: no gain that one seed shows |

The 472 s were 616 MB of evidence instead of the computed 460, on the uplink of an aggregator with 1.4 times the mean load, of which audits took a third.

## The outliers

The median hid saves of 300 to 650 s, which set the mean. All that I traced began with a false alarm of a screen.

1. In the first 12 steps, a screener that is about to raise an alarm downloads its subject's local weights. Those had grown to 400 to 700 MB, at the priority of tile evidence.
2. The download timed out, so the alarm stood. Its replies stayed queued, and the subject's tile evidence missed its deadline. The referee then needed the parent states too.
3. The subject lost its tiles, and both parties their audits of tiles, so states of up to 320 MB a tile crossed the uplinks during the next save.
4. A long save means many unsaved updates, more drift, and more false alarms.

Now a large stage downloads no weights for a screen, and such drift gets an exact check without a pause. A dispute's downloads are bulk traffic, and a dispute about a pass moves no tile and no auditor.
With 3 replicas, that last change alone took the median save from 618 to 191 s (simulated).

## Faults of the emulation

- It reported uplinks in the units of published tiles, so schedules were wrong.
- `tiny`'s narrow tiles made inputs seem 2.8 times as large, so 3 replicas sent sums of 278 MB instead of inputs of 144 MB. Correcting that took their save from 191 s in 4 stages to 122 s in 24.
- `tiny` has 7 to 9 tiles. An end stage's vocabulary is one of them, and its owner uploads for 137 s, which is most of the remaining save. In `20b` that matrix is spread over all replicas.
  For the same reason no tile got a new auditor at first, which omitted 32 MB a replica from the table above.
- States were charged 3 to 5 times too much, and unweighted sketches exhausted a replica's budget for fetches, which stalled replays for minutes. Both were found after the timed runs below.

## Against 0.4.0 on real processes

Measured with `benchmarks/pilot.py demo:0-31`, and then `--duration-s 130 pilot:0-15 three:16-22 thin:23-31`, alternating 7d48098 and 0847cda7 on 32 cores. The three pilots saturated those: the load was 135 to 157.

| Case | Steps of 0.4.0 | New | Tokens/s of 0.4.0 | New | Slowest stage's save, s |
|---|---|---|---|---|---|
| The demo | 47, 48, 49 | 43, 45, 44 | 124, 159, 181 thousand | 110, 144, 132 thousand | |
| 24 stages of 6 | 26, 30, 31 | **15, 15, 15** | 1,451; 1,672; 1,649 | **1,246; 1,415; 1,254** | 89 to 93; 204 to 232 |
| 24 of 3, with uplinks of 20 to 100 Mbps | 24, 26, 25 | **14, 17, 16** | 562, 659, 722 | 644, 640, 584 | 145 to 173; 254 to 281 |
| 4 of 20, with uplinks of 10 to 40 Mbps | 11, 8, 9 | 14, 13, 14 | 3,095; 3,108; 3,968 | 4,978; 4,924; 4,736 | 207 to 272; 166 to 171 |

**That commit missed the goal,** with 50% of the steps and 76% of the goodput. Its median save of 208 s does not explain steps of 433 s. I did not isolate the cause in those runs.

Simulated in 24 stages, one seed each, 8 to 15 steps after the first two:

| Replicas | Commit | Mean step, s | Saves, s | Tokens/s |
|---|---|---|---|---|
| 6 | 0.4.0 | 205 | 73 to 113 | 1,749 |
| 6 | 673c460c, in which no tile got a new auditor | 249 | 159 to 261 | 1,743 |
| 6 | 9b98d4ba, with new auditors and the emulation's fixes | **325** | 148 to 192 in steps 3 to 7, then 337, 380 and 395 | 1,582 |
| 3 | 0.4.0 | 177 | 57 to 68 | 727 |
| 3 | 9b98d4ba | 206 | 112 to 155 | 885 |

The goal is therefore still missed with 6 replicas. That run had 41 replays without a report, and its slow saves coincide with the steps in which whole states go to new auditors. The run with 3 replicas ended before its first such step.
At 9b98d4ba, an emulation allowed a replay 2.8 times too little time for its sum and states, so honest attempts expired. In 4 stages, correcting that took such a step's save from 353 to 216 s.
Those states still cross the aggregator's uplink, which is the busiest. The next thing to try is that the previous auditor serves them.

## Wrong guesses

- Overdue attempts that continued beside new ones were the named suspect. They came last in a chain whose causes were bytes and false alarms.
- The pause of 40 s between a commit and the next cutoff looked removable. In 24 stages, the cutoff waits that long for returning gradients anyway.

## After a pause

The third step after a pause of 70 s took 9 to 28 s, against 3 to 9 s after the fix (simulated, 8 seeds). I suspected the window. The cause was a lease from before the pause, whose gradient's delay was counted from the commit before the pause.
It now counts from the resumption.

## Replays that expired

On an idle machine, 9ce214c4 saved 13, 14 and 14 steps in 110 s, against 6, 6 and 6 for 0.5.0 (measured, alternated). Goodput was 1,461 to 1,532 against 1,123 to 1,230 tokens/s, and the final loss 2.47 to 2.50 against 2.69 to 2.71.
The median save took 4.5 to 7.4 s against 13.1 to 14.3, and 1.7 in 0.4.0. 0.8 to 1.3% of the honest hops were unpaid, against 0.2 to 0.8%.

A trace of every frame showed a cycle. An uplink reports its rate for contributions, whose narrow tiles have 2.8 times their nominal size, so a state and a sum got too little time. The attempt expired, and the referee downloaded both again over the same uplink.
It keeps no state, so the next step drew a new auditor, which expired too. Allowances are now multiples of a contribution.
Stages of 5, 6 and 7 replicas also redrew their auditors in different steps, so some stage nearly always did. An emulation now gives all stages one period.

| Simulated, 4 stages of 6, one seed | Steps in 80 s | Slowest save from step 9 on, s | Expired attempts | Tokens/s |
|---|---|---|---|---|
| Before | 13 | 341 to 371 | 15 | 2,319 |
| Both changes, the second in an earlier form; not measured apart | 18 | 148 to 233 | 1 | 2,728 |

**A late auditor** gains from any allowance, so a late pass now counts as a failure of both parties. With six replicas, it lengthens three to six saves from 80 s to between 105 and 140 s, or 160 s if auditors are redrawn, and is then suspended.
I rejected a referee that starts beside the auditor, since both share the aggregator's uplink. A message with which the aggregator reports an idle uplink would end the attempt sooner, but is one more claim to distrust.

## Where the time goes now

Measured at b280b69f with `benchmarks/pilot.py --output-directory` and `benchmarks/time_table`: three runs of 24 stages of 6, on 32 cores that were 49% busy. They saved 16, 18 and 16 steps against 26, 28 and 26 for 0.4.0, at 99 to 101% of its goodput.
**The goal of 80% of the steps is missed, with 62 to 64%.** The limit of a save is 94 s: 413 MB at 40 Mbps, of which hops take 12%.

| Emulated seconds after the cutoff, median over the steps | 50% | 90% | Last |
|---|---|---|---|
| The plan has arrived | 4 | 6 | 6 |
| Contribution sent | 50 to 51 | 63 to 64 | 127 to 138 |
| Result announced | 64 to 65 | 77 to 86 | 95 to 105 |
| Storage proven | 77 to 79 | 95 to 99 | 114 to 124 |
| Tiles replayed | 135 to 138 | 161 to 167 | **229 to 313** |
| Lab copy | 138 to 140 | 169 to 172 | 229 to 313 |

Workers ran passes for 48% of the time, audits for 13 to 14% and updates for 4%, and waited for input for 31%. Disks took 2%. Uplinks carried evidence and other replies for 25 to 28%, hops for 12%, contributions for 9 to 11% and tiles for 3 to 4%.
The median round trip took 160 s, and a step mostly lasted its save plus 50 s. The runs' first three saves took 160 to 195 s, which would meet the goal.

**The tail is one stage, and the same one for up to seven steps.** It starts with the fifth step. In a simulation of all 24 stages, that is when the leader moves replicas. The slowest saves took 149 to 186 s before and after the moves, and 287 to 345 s during them:

- A moved tile's state takes 60 s on the uplink of an aggregator that also serves its own evidence, which no allowance includes. The fetch and the replay then both miss their deadlines, and the move is tried again.
- A replica was moved in the middle of a round, so the referee replayed its tiles, with their states.

An emulated tile is a quarter of its stage, and one of `20b` a thousandth, so a real pilot can move states in small portions. Its tail was not measured.
The next steps are to move replicas only directly after a commit, to count served states in the source's allowance, and to move no tile that alone exceeds a step's budget.
I did not try serving a redrawn state from the previous auditor. Every uplink has a state to serve in such a step, and those steps, at 240 s, are not the slowest.

## The source of a moved state

Simulated, `scenarios/pilot.toml` with two seeds, steps 2 to 15, before the change below, in emulated seconds:

| | Time | Limit by bytes |
|---|---|---|
| The median stage: result; proof; replays | 49; 65; 120 | 41 for the contribution; 94 for the save |
| The slowest stage in a step without a move or a redraw, usually an end stage | 150 to 170 | 110, for a tile with a quarter of the stage |
| The slowest stage in the step in which all auditors are redrawn, one in eight | 233 and 250 | About 170, with that tile's state |
| The slowest stage while replicas move | 190 to 332 | The same |
| **The mean save** | **202 and 208** | |
| From a commit to the next cutoff | 62 and 65; the median is 47 | |
| **The mean step** | **264 and 273** | 256 meets the goal, since 0.4.0 took 205 |

So the median stage is within 1.3 times its bytes, and the largest wait is for the one stage that moves a state. A trace of such a save of 341 s showed why.
The new aggregator asked a random holder, and after half a contribution's time also the other one, although the state needs over a whole one. Both holders therefore uploaded it.
One of them had a large tile of its own, whose replay then expired. The referee downloaded that tile's state too, and kept none, so the next step sent it to a new auditor.

The supervisor now orders the holders by their load, which puts a draining aggregator first, and the second is asked only after the state's own bytes could have arrived. The two were measured together.
Simulated, a stage of 8 in which the aggregator of a tile with 22% drains, the four following saves in each of five seeds:

| | The first save | Mean | Slowest |
|---|---|---|---|
| Before | 145, 155, 155, 145, 315 | 175 | 325 |
| After | 135, 115, 120, 110, 120 | 138 | 210 |

One seed has most of the mean's gain: without it, 145 fell to 134. The whole pilot was not simulated again, since a step of it takes a minute of CPU time.
What remains is bytes. An emulated tile is too large to move within a save, and each move also gives some tile a new auditor one or two steps later.
Real processes are slower than the simulator, with a result after 65 s instead of 49, probably because each second of real CPU time counts as 50.

## The tail of a wide stage

With 10,008 workers, one replay had 26 s for its bytes and the referee about as long, while the other stages were prepared after 19 s (measured). Replays with at most an eighth of a stage now get three median attempts in all. That rule has only a scripted test.
A prover also waited for sketches as if it had one replica's share of the stage, which is 2.6 times too little among 417 replicas. Its gain was not measured.

Before the rule of an eighth, two simulated runs had 2 stages of 40 with the costs of `20b`, uplinks of 10 to 100 Mbps, churn, and six cheaters against rounds among 80 workers.
Their slowest of 14 saves took 206 and 156 s, against medians of 100 and 106 s. The goal is twice the median. Each of the two had a flag.

## Earlier pilots on real processes

`benchmarks/pilot.py --duration-s 110 pilot:0-31` runs 24 stages of 6 replicas with the costs of `20b`. Each pair of rows alternated on an idle machine with 32 cores (measured).

| Commit | Steps | Tokens/s | Slowest stage's median save, emulated s | Final loss |
|---|---|---|---|---|
| 7d48098 (0.4.0) | 26, 28, 26 | 1,626; 1,732; 1,622 | 83 to 86 | 2.30 to 2.33 |
| b280b69f | **16, 18, 16** | 1,603; 1,730; 1,631 | 210 to 278 | 2.40 to 2.46 |
| 1903c3bc (0.5.0) | 6, 6, 6 | 1,123 to 1,230 | | 2.69 to 2.71 |
| 9ce214c4 | 13, 14, 14 | 1,461 to 1,532 | | 2.47 to 2.50 |

The other cases were measured only at 0847cda7, side by side for 130 s, which saturated the machine:

| Case | Steps of 0.4.0 | Steps | Tokens/s of 0.4.0 | Tokens/s |
|---|---|---|---|---|
| The demo | 47, 48, 49 | 43, 45, 44 | 124, 159, 181 thousand | 110, 144, 132 thousand |
| 24 of 3, with 20 to 100 Mbps | 24, 26, 25 | **14, 17, 16** | 562, 659, 722 | 644, 640, 584 |
| 4 of 20, with 10 to 40 Mbps | 11, 8, 9 | 14, 13, 14 | 3,095; 3,108; 3,968 | 4,978; 4,924; 4,736 |

In the last case, workers with 20 Mbps saved as many hops as those with 40, and those with 10 Mbps half as many.

## The release on real processes

305bb93d alternated with 0.4.0 on 32 idle cores, and saved 19, 20 and 20 steps against 26, 27 and 28. That is 71 to 74%, against 62 to 64% at b280b69f on another machine, and the goal of 80%.

| Emulated seconds from the cutoff, medians of each run | Result | Proof | Replays | Stored |
|---|---|---|---|---|
| 0.4.0, the slowest stage | 67, 66, 67 | 82, 81, 83 | | |
| 305bb93d, the median stage | 57, 56, 57 | 75, 73, 75 | 129, 128, 131 | 132, 132, 135 |
| 305bb93d, the slowest stage | 80, 73, 76 | 122, 110, 104 | 175, 166, 165 | 181, 181, 167 |

The replays of tiles, which 0.4.0 did not have, take 53 to 61 s after the proof. They are the largest part of the difference.
