# The client's configuration at full size

## Questions, written before each run

1. *4,008 workers with the shape of `20b`.* Which phase of a step takes the time when 24 stages of 171 replicas exchange 960 tiles each, and what do churn, flags, a failover and a partition cost then?
   One machine cannot answer that: 210 such workers saturate 8 cores throughout a round, at 2 core-seconds each, so 4,008 need about 450 cores. The wait for the slowest of 24 stages, and a flag's effect on all of them, need all stages.
2. *The same with the fixes of the pipeline.* Does the gain of 240 simulated workers hold with 171 replicas a stage and real sockets, and what do the faults cost? The first run ended before its faults.
3. *The same without waits for repeated passes.* What do flags cost then, in steps and in pay? Three simulated stages of 40 to 68 replicas never waited, so they cannot answer that.

## The scenario, and what it is not

`scenarios/scale/client_4008.toml` has real worker processes with the passes, uploads and memory of `20b`, on a clock that runs 1.5 times faster. Times below are on that clock, where a step should last 107 s.
A middle stage has 960 tiles, up to 160 aggregators, four chunks, `max_staleness = 2` and sketches. Speeds differ by 2.5 times, and uplinks are 20, 40 and 100 Mbps. `benchmarks/time_table/` prints the tables.

| It has | A real run has | So |
|---|---|---|
| Tiles of one row of 64 values | 128 rows of 5,888 | The loss says nothing about `20b`. A round's arithmetic is charged as one job after the commit |
| Nine workers a core, whose rounds start together | A machine each | A round costs a worker 5 core-seconds here, and some of its time is a wait for a core |
| New keys that are audited at 5% | A few new keys at 100%, the rest at 2% | |
| Timeouts in real seconds | | They are 1.5 times as generous |

## The first table: c72b20d6, stopped after three steps

62 virtual machines with 484 cores; measured. The median run-queue wait was 0.096, just under the limit of 0.1. **No checker judged this run.** I stopped it before its faults, because the calm phase had already collapsed,
and because the scenario had a fault of its own: the screen of an update cannot judge a tile of one row, so 1.4% of the screens raised a false alarm, and 8% of the workers were paused. Round trips had doubled before the first pause.

| From 200 to 470 s | Measured | Limit | How the limit is counted |
|---|---|---|---|
| A step | 107 s | 107 s | The configured interval |
| A save | 78 s | 36 s | 270 MB on the median uplink, if it carried nothing else |
| Microbatches that return, a second | **17** | 45 | The slowest stage's reported capacity |
| A round trip: median; 99% | **152; 229 s** | 33 s | The fastest tenth, in the empty pipeline |
| Hops that ended and were dropped | **18%** | 0 | |

| Seconds after the cutoff; medians over the steps | 50% | 90% | Last | Why the last were last |
|---|---|---|---|---|
| The plan arrives | 0.7 | 1.9 | 4.2 | |
| Contribution | 39 | 44 | 59 | No class stands out |
| Aggregation | 44 | 51 | 64 | The busiest tenth of the machines, nearly three times as often as others |
| The result is announced | 57 | 62 | 64 | Waiting for the stage's slowest aggregator |
| Storage proof | 62 | 66 | 74 | Waiting for the publications |
| Replays, and the lab's copy | 70 | 75 | 77 | Waiting for the slowest replay. 14 to 19 honest aggregators were omitted in a step |
| Commit; apply | 78; 78 | 78; 79 | 78; 105 | |

| Workers' time | |
|---|---|
| Computing: passes; updates; audits and screens | 49%; 5%; 4% |
| Waiting: for a microbatch; for the next chunk of one; for the event loop; for the own uplink | 21%; 14%; 3%; 1% |
| Sending, concurrently: hops; contributions and publications; evidence and other replies | 22%; 24%; 13% |
| Disk, concurrently | 0.4% |

**The bottleneck is the pipeline, not the save.** The save fits into its step. Workers wait 39% of the time, while a microbatch queues for 120 s, and a fifth of the work that they do is dropped.
The log grew by about 20 MB a step, mostly checks of contributions, of which the false alarms had raised the number.

## A late contribution stopped the pipeline

**Wrong guesses.** I first suspected the two buffers for backward passes: a pass that waits for its next chunk holds one, which saturates wormhole-routed networks at about half their capacity.
In 240 simulated workers, 64 buffers left 24% of the hops dropped, and reserving one for complete gradients left 17%. Half the window made it worse, at 26%.
A throwaway queueing model of the scheduler and the router, without rounds, reached 85% of the capacity. So the cause was outside the pipeline.

**The cause.** Ordered by the time since the plan, a stage's delay of a gradient had a 90th percentile of 8 to 10 s, but of 19 to 28 s from second 20 to 40, when a third as many passes ended.
A contribution that is behind its schedule [overtook the hops](late-contributions.md) completely. The schedule leaves the hops the share that they had in the previous step, and nothing for fetches, so nearly every replica was behind.
Each microbatch crosses 46 uplinks. One stopped stream times out in all later stages, the hops' measured share falls, and the next schedule is tighter still. Three stages, on which the rule was tested, showed none of that.

Simulated: the scenario with 10 replicas a stage and no faults, from 300 s on, in emulated seconds. The first block has one seed and runs of 590 to 790 s, on which I chose; the second has two new seeds and 1,000 s.

| While a contribution is late | Microbatches a second | Round trip: 50%; 99% | Hops dropped | Unpaid |
|---|---|---|---|---|
| It takes the whole uplink, as before | 0.99 | 170; 280 | 19% | |
| It takes two thirds | 1.16 | 166; 265 | 5.4% | |
| **It takes half** | 1.36 | 137; 215 | 0.2% | |
| It takes nothing from the hops | 1.36 | 131; 217 | 0.4% | |
| It always has a third, late or not | 1.39 | 135; 215 | 0.4% | |
| Before, seeds 21 and 22 | 1.08, 1.07 | 181; 289 and 158; 268 | 15%, 14% | 5.3%, 4.9% |
| **Half, alone** | **1.46, 1.38** | 144; 224 and 129; 208 | 0.3%, 0.0% | 0.4%, 0.2% |
| And 0.7 times the window | 1.43, 1.29 | 104; 181 and 100; 186 | 0.4%, 0.2% | 0.3%, 0.2% |
| And one slice of an audit for every four chunks | 1.45, 1.32 | 103; 173 and 100; 162 | 0.2%, 0.1% | 0.3%, 0.1% |

Half gains 29 to 35% alone. It keeps some of the protection of busy replicas: in the queueing model, 1.5 to 2.8% of the contributions' bytes missed their deadline with it, and 2.4 to 5.0% without any priority.
The reported wait and the timeouts count the halved rate. **It costs** these narrow stages saves of 120 to 130 s instead of about 100, which still fit their step.
A review found a second cost: uplinks of 10 and 20 Mbps now miss some tiles, and lose up to 0.8% of their pay, or 17% in their worst step (simulated; open).
`test_averaging_that_is_first_takes_half_of_the_uplink_from_queued_tensors` replaces the test of the old priority.

The slower audits gained 1 to 2%, which is noise, although the queueing model had 4.5% in wide stages. They delay verdicts by a quarter, so they were not kept.

## The window

A round trip of three quarters of a step was exempt from the critical batch, as if it cost no step. But that is the window over the *capacity*. At 80% of the capacity the mean is a whole step, and the slowest 2%, for which a cutoff waits, take 1.4.
The time to a loss is proportional to `1 / goodput + step / critical batch`. These are its microseconds a token in the queueing model, with a critical batch of 5.4M tokens and one seed:

| The window, in seconds of capacity | 80 | 100 | 120, as before | 150 |
|---|---|---|---|---|
| A mean hop of 3 s, so 22 s on the path | **42.2** | 44.0 | 46.3 | |
| 6 s; 40 s | 49.1 | **48.6** | 51.7 | 57.3 |
| 9 s; 58 s | 59.0 | 57.6 | **56.9** | 61.0 |
| 15 s; 94 s | 85.0 | 79.5 | **77.5** | 77.9 |

**My first rule was wrong.** I halved the exemption for all, having tried only the second row, and both later runs below have that rule. `plan` then showed 10% less goodput for slow desktops, and the last row confirmed it.
Now queues may take a quarter of a step, within the old bound. That is the same window for the second row, within 7%, and the old one for the last row.
In the calm simulations above, the smaller window lost 2 to 6% of the goodput, and **no shorter step was shown** in five steps. Its measured gain is the round trip, and with it the hops that a flag or a crash can reach.

## The second and third tables: af30153a and e003d376

68 virtual machines with 532 cores; measured, once each, with the same seed. Both runs have the two changes above. The third adds [tiles on spare uplinks](spare-uplinks.md), the scaled window of an emulation, and the next section's rule.
**`check` and the independent checker found no violation in either, and no honest node was flagged.** Six of seven cheaters were flagged, within 291 and 421 s.
The median run-queue wait of the calm phase was 0.03 in the second run, but 0.12 in the third, which exceeds the limit of 0.1. So small differences between them mean nothing.

| Calm, until 480 s | First | Second | Third | Limit |
|---|---|---|---|---|
| A step | 107 s | 107 s | 109 s | 107 s |
| A save | 78 s | 77 s | 80 s | 36 s; 47 s for the 352 MB of an end stage |
| Microbatches that return, a second | 17 | **35** | **35** | 45 to 49 |
| A round trip: median; 99% | 152; 229 s | 72; 127 s | 72; 122 s | 33 s |
| Hops that ended and were dropped | 18% | 0.3% | not counted | 0 |

| Seconds after the cutoff: 50%; 90%; last | Second, calm | Second, with faults | Third, calm | Third, with faults | Why the last were last |
|---|---|---|---|---|---|
| The plan arrives | 0.7; 1.3; 3.1 | 1.1; 2.6; 8.4 | 0.4; 0.7; 1.6 | 11; 12; 13 | With faults, the plan of a repeated round |
| Contribution | 45; 55; 70 | 44; 55; 122 | 48; 61; 80 | 47; 71; 122 | Not the slow processors: the others upload more hops |
| Aggregation | 54; 59; 67 | 55; 62; 80 | 40; 63; 70 | 47; 68; 75 | The busiest tenth of the machines, twice as often as others |
| The result is announced | 63; 65; 67 | 65; 71; 79 | 67; 69; 70 | 71; 73; 74 | Waiting for the stage's slowest aggregator |
| Storage proof | 68; 72; 74 | 70; 87; 108 | 69; 72; 72 | 78; 84; 86 | Waiting for the publications, which slow processors end last |
| Replays, and the lab's copy | 72; 75; 76 | 75; 89; 119 | 74; 77; 79 | 85; 89; 131 | With faults, one stage that repeats or revises its round |
| Commit | 77 | 121 | 80 | 132 | Waiting for the last stage |

| Workers' time, % | Second, calm | Second, with faults | Third, calm | Third, with faults |
|---|---|---|---|---|
| Computing: passes; updates; audits; repeated passes | 63; 6; 3; 0 | 51; 5; 7; 3 | 62; 7; 4; 0 | 51; 5; 7; 2 |
| Waiting: for a microbatch; for the next chunk of one; for the event loop | 15; 9; 2 | 19; 13; 2 | 15; 9; 1 | 19; 11; 1 |
| Sending, concurrently: hops; rounds; evidence and other replies | 28; 26; 11 | 22; 22; 16 | 28; 27; 12 | 22; 25; 16 |
| Disk, concurrently | 0.5 | 0.4 | 0.6 | 0.5 |

The calm goodput is within 1.4 times its limit. The machines that are 2.5 times slower wait for a microbatch 21 to 33% of their time, and the fastest 7%.
With the spare uplinks, the median aggregator ended 14 s earlier, but the last one did not, and **the simulated gain of 6 to 11% was not seen.**

## Waits for repeated passes

After a flag, a stage waited until its replicas had repeated the valid hops of the dropped updates, if those would otherwise expire. All 24 stages share that wait.
In the second run it took 35, 59, 127 and 23 s for four flags, each time because of the first stage.

| Option | Result |
|---|---|
| A threshold of 40% of the expiring hops instead of 10% | A second constant for the same decision. Replaced by the next row |
| A stage that keeps most of its hops does not wait | Below. [Undone](bugs/0.6-flag-leaves-expiring-hops-unpaid.md), because of its cost in pay |
| `max_staleness = 3`, under which few hops would expire | It changes the default that promise S1 names. Not built |

| With faults | Second run | Third run |
|---|---|---|
| Steps, s | 110, 103, 190 (two flags, the failover), **307** (two flags, the partition), 134 | 110, 124 (a flag), 103 (the failover), 186 (three flags), 188 (the partition), 186 (a flag just before the commit) |
| Mean step; rate of steps, of the calm one | 169 s; 63% | 150 s; 71% |
| Saved microbatches a second; of the calm 35 | 26.3; 75% | 24.4; 70% |
| A round trip: median; 99% | 77; 224 s | 79; 189 s |
| Honest hops unpaid, in the whole run | 3.7% | **2.7%** |
| Rollbacks of a tile's optimizer state | 874 | 0 |

The flags fell at other points of their steps, so this is one pair of unequal runs. It shows shorter steps, and no cost in pay. **It shows no gain in goodput:** the whole runs saved 2,876 and 2,873 tokens a second.
A repetition now starts within a second of its flag. It takes about 26 s in a middle stage, and up to 70 s in the first.
**The cost:** a flag also leaves unpaid the expiring hops that only shared an update with an invalid one, which can be up to half of a stage's unsaved hops instead of a tenth. The runs dropped 18,620 and 19,410 hops as stale, which are most of the unpaid ones.

## Goals

| Goal | Result | What stands in the way |
|---|---|---|
| 90% of the calm steps and goodput with faults | **Missed:** 71% and 70%, with a partition of a quarter of the workers in one of six steps | A flag that comes late in a save repeats the rounds, because no step is saved with a convicted node's work. During a long step the passes fall from 62% to about 40% of the time |
| Under 3% of the honest hops unpaid | Met once, at 2.7% | |
| A save in 1.25 times its bytes | **Missed:** 1.6 to 1.7 times an end stage's | Hops take 28% of the mean uplink and replies 12%, so the round has three fifths of it. [The busy uplinks never idle](spare-uplinks.md#where-the-time-goes) |
| A lower cost for each tile | [A tenth less CPU time](tile-costs.md) in an emulation | |
| 85% of a mixed fleet's limits | **Missed:** 79 to 80%, simulated | [The router avoids slow machines, and stages are unequal](mixed-fleets.md#why-each-class-waits) |
| Stable default rates | [A rule for the delay; the vocabulary's exponent is a fit](stable-rates.md) | No real long run with a large `max_staleness` has confirmed it |
| A lower token multiplier | [1.47 to 1.58 instead of 1.66 to 1.72](contribution-feedback.md), emulated and **not built** | Error feedback sends parts of old gradients, which promise 2 forbids |
| A saved step within 15 minutes of a restore | A projected 12 to 16 minutes within a bucket. **Missed** for a new store | [A restore copies the store before it creates the lab](stored-state.md#what-stands-in-the-way) |
| 0.6.0's loss of the long run in 85% of its time | **Missed:** one of three runs | Below |

`plan` projects 53,800 tokens a second for this scenario in emulated time. The runs saved about 48,000 while calm and 33,000 with faults, because `plan` does not model a step that a flag lengthens.

## Against 0.6.0

The text is Boost's C++ headers, on which nothing was tuned, and the seeds are 101 to 103. No run reported a violation.

`release_long.toml` with faults, on a RAM disk. The four swarms of a seed ran **side by side on 8 cores each, and not alternately,** because six turns of 750 s exceed one timed job. The cores waited for their host 3% of the time with seed 101, and under 0.3% with the others.

| | f6c970e5, 750 s | ca4064f8, 750 s | f6c970e5, 637 s | ca4064f8, 637 s |
|---|---|---|---|---|
| Final loss | 1.225, 1.238, 1.235 | 1.215, 1.184, 1.267 | 1.253, 1.267, 1.224 | 1.219, 1.319, 1.286 |
| Saved steps | 1,466; 1,523; 1,581 | 1,313; 1,425; 1,462 | 1,170; 1,231; 1,289 | 1,099; 1,151; 1,228 |
| Thousand tokens/s | 39.1, 46.0, 44.6 | 40.7, 44.0, 44.0 | 36.9, 42.3, 43.7 | 39.0, 43.3, 42.3 |

**No gain is shown.** The seeds differ by more than the versions, and 0.6.0 itself reached its target in 637 s once. This scenario has three stages, short round trips and busy cores, and the pipeline's changes are for deep swarms on busy uplinks.
The lower rates [gained 0.01 to 0.03 nats in emulations](stable-rates.md#the-vocabulary), which three runs cannot resolve. The new version also saves 5 to 10% fewer steps of half a second, [a cost of the bug fixes](cost-of-the-fixes.md).

`release.toml` for 120 s and the pilot for 110 s ran alternately on 32 idle cores. The run of 0.6.0 with seed 101 waited 150 core-seconds for its host, and the others at most 10. One new run of 102 s ended with two of three cheaters flagged.

| | With faults: 0.6.0 | fa194b15 | Calm: 0.6.0 | fa194b15 |
|---|---|---|---|---|
| Final loss | 1.819, 1.890, 1.806 | 1.783, 1.822, 1.832 | 1.777, 1.829, 1.764 | 1.768, 1.735, 1.752 |
| Final loss of a run of 102 s | 1.894, 1.925, 1.932 | 1.832, 1.873, 1.872 | | |
| Thousand tokens/s | 29.8, 30.3, 33.3 | 32.4, 30.5, 31.8 | 32.9, 36.3, 37.7 | 33.4, 35.4, 36.7 |
| Saved steps | 63, 60, 68 | 61, 61, 63 | 70, 71, 71 | 68, 69, 71 |
| Honest hops unpaid, % | 1.5, 2.2, 1.4 | 1.7, 1.6, 1.9 | 0.2, 0.3, 0.6 | 0.7, 0.5, 0.4 |

| The pilot | 0.6.0 | fa194b15 |
|---|---|---|
| Final loss | 2.552, 2.580, 2.561 | 2.535, 2.537, 2.552 |
| Saved steps | 18, 19, 19 | 20, 17, 18 |
| Tokens/s | 1,504; 1,528; 1,607 | 1,615; 1,530; 1,628 |

The loss is lower in 11 of 12 pairs, with the same goodput and steps, probably because of the lower rates. The gain is under 15% of the time: no run of 102 s reached the median loss of 0.6.0 after 120 s.

## Two faults of the tools

- **The screen of an update** compares the cosines among a tile's rows. With one row, 1.4% of the screens of honest workers raised an alarm. Such a tile is no longer judged; its audits are unchanged. Tiles of a few rows were not measured.
- **`plan` omitted the log's checks.** It printed 43 GB a month, or 2.6 MB a step. The second run added over 20 MB a step, mostly 5,000 checks of contributions of 2.4 KB each, of which 2 KB is the signed sketch. `plan` now counts them, and prints 250 GB at the default audit rate.
  The log itself is no smaller: a statement that signs the hash of its sketch would save most of that, and changes a stored format.
