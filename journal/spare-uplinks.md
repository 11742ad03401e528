# Tiles follow the uplink that hops leave

**Problem.** A simulated save of `20b` took 1.4 to 1.7 times the 54 s of its 270 MB at 40 Mbps, against a goal of 1.25. The suspected cause was four waits in a row, each for the slowest of several replicas.

## Where the time goes

That was a wrong guess. I recorded every frame of each simulated uplink, and those of the last aggregators are never idle between the cutoff and the commit.

All figures here are simulated, in emulated seconds, with 3 stages of 18 to 34 replicas and `tile_rows = 2`. The harness charged states and sums as in a stage of 167, and a screen's chunk at its share of 2,048 tokens.
Except in the rows marked *, it also shrank the sender's window to a few tiles, as with real bytes. Downlinks and a round's computations cost nothing.

| Fleet | Stage | A round's bytes at 40 Mbps | Hops' share of a busy uplink | Save |
|---|---|---|---|---|
| * `hop_s = 16`, all at 40 Mbps | Middle | 54 | 10% | 61 to 62 |
| | First; last | **70.5** | 5% | 75 to 76; 77 to 80 |
| * `hop_s = 4`, the profiles of `client_4008.toml` | Middle | 54 | 45 to 52% | 115 to 117 |
| | First | 70.5 | 35 to 43% | 113 to 115 |

- **An end stage has 352 MB a round, not 270,** because its vocabulary tiles have twice the bits in a contribution and four times in a publication. Every commit waits for both end stages. With few hops, a save takes 1.07 to 1.14 times its own stage's bytes.
- **Hops take up to 55% of an uplink by design,** so that a save lasts three quarters of a step (`SAVE_STEP_SHARE`). A busy aggregator sent 42 s of contribution, 6.5 s of publications and 5 to 12 s of replies in what its hops left.
- A storage proof takes 0.1 s, and the lab's copy usually ends before it. Replays already overlap with the publications.

So no wait is left to overlap, and **the goal of 68 s is below the bytes of an end stage.** But while the busy aggregators published for 30 s, those with slower processors or faster uplinks idled for 25 to 50 s.

## Options

The mean of the saves after the first, three or four in a run, each of which can differ by 10 s from the next. No run with a report had a violation.

| Change, alone | Fleet and seed | Before | After | Hops a second |
|---|---|---|---|---|
| **Loads that end all uploads at the same time,** against c72b20d6 | Client's, 3 | 112 | 100 | 5.39; 5.29 |
| | Client's, 4 | 114 | 103 | 5.13; 5.10 |
| | The same with a silent crash every 75 s, 6 | 114 | 111 | 4.70; 4.59 |
| | The same processors, all at 40 Mbps, 5 | 116 | 115 | 4.70; 4.84 |
| The same, once a late contribution takes only half of an uplink | * Client's, 9 | 123 | 116 | 5.89; 5.79 |
| | With crashes, 8 | 123 | 121 | 5.10; 5.23 |
| **A proof does not wait for a departed contributor,** on top of that | With crashes, 8 | 121 | 116 | 5.23; 5.52 |
| Both | With crashes, 10 | 121 | 120 | 5.37; 5.29 |
| Fetching the last tiles at the pace of the others, before the schedule ends (`benchmarks/alternatives/early_fetch.patch`) | All at 40 Mbps, 5 | 125 | 126 | 5.46; 5.24 |
| | With crashes, 8 | 123 | 116 | 5.10; 5.40 |
| Fetching them once 90% have arrived | All at 40 Mbps, 5 | 125 | 127 | 5.46; 5.51 |

Seed 3 was used to choose the rule. **The loads shorten a calm save by 6 to 11% if a fifth of the uplinks are fast, and by nothing measurable if all are equal.** With crashes, the gains of both changes are within the noise: a crash costs a stage of 30 five times the opened inputs that it costs one of 160. No gain in goodput or steps is shown: these pipelines are too short for the save to bound a step.

- An aggregator gets between half and twice the mean load. Loads in proportion to the spare rate would hardly help, because the contribution takes most of that rate (arithmetic).
- A first version gave twice the load to any idle uplink, and gained 11% with seed 3 too. But a load also downloads a contribution's bytes, and downlinks are unknown, so a load above the mean is bounded by the spare rate over the median one.
- Narrow stages and short passes keep their loads. The hops' share varies from step to step, and a state of a narrow stage is expensive to move.
- **The cost:** a slow processor can get 1.4 times the sums, 3 core-seconds more on the reference machine (projected). A larger load has more evidence, so replays now end last in more rounds.
- Every proof waited for a crashed contributor's sketches as long as the upload of its inputs takes, and then uploaded them. That is 4 to 8 s here, and about 1 s with 160 aggregators (arithmetic).
- Publications could overtake hops. That would gain about 15 s, but stall every stage for 12 s of each step (arithmetic). Not built.

## Honest aggregators that are omitted

In [the first run of 4,008 workers](client-configuration.md), 132 of about 10,700 replays exceeded twice the median attempt (measured). The referee passed 90, and 42 aggregators were omitted.
Among those with recorded usage, most late attempts had an auditor that was itself late and waited for a core. The omitted aggregators were still uploading beside bursts of hops, in which evidence has a third of the uplink, and the referee has only one median attempt.

A second median attempt for the referee would keep about 0.3% of the tiles, and add up to 5 s to nearly every save (projected). I left the rule. No calm simulation had an expired attempt.

## Flags

With `hop_s = 16`, a flag drops about the share of the contributions that it would among 167 faster replicas. One seed had 8 flags in 1,130 s, five of them during rounds.
The mean step took 162 s instead of the configured 160. Two flags during the contributions cost nothing measurable, and a third one after the result made a save 105 s instead of 70 to 80.
5.9% of the honest hops were unpaid, so **the goal of 3% is not shown.** Each flagged node was 3% of its stage, and flags came 1.7 times as often as the client's.

In the second run of 4,008 workers (measured), two flags cost one step 83 s, all of it waits for repeated passes. The first stage delayed its cutoff by 34 s, and then all 24 stages waited 59 s.
Only the first stage then needed whole contributions; the others repeated their rounds in 20 to 38 s. The threshold of a tenth of the hops applies to each stage alone, although all stages pay for the wait.
A rule by which a stage that keeps most of its hops does not wait was [tried and undone](client-configuration.md#waits-for-repeated-passes).

**80% of the steps under steady flags is out of reach while every verdict precedes the step.** `steady_flags.toml` has a verdict every 3 s, and its shortest repetition takes 4.8 s from the flag.
Even if evidence were stored at once, the first repetition without a verdict would end after 12 s on average, which makes about 70% of the calm steps (arithmetic). [Omitting disputed nodes](flags-before-steps.md) remains the next thing to try.
