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

The next section has the figures.
