# Duties that follow an uplink

**Problem.** A contribution of `20b` has 216 MB at any uplink: 46 s at 40 Mbps, and 182 s at 10. Adding two thirds as many workers with 10 and 20 Mbps lengthened 0.5.0's save from 15 to 26 emulated minutes.
Tiles were divided equally, and an update's weight stopped growing at 64 hops.

## Options

| Option | Decision |
|---|---|
| Contribute in every second step | A round trip already lasts about a step, so the waiting updates would be stale at `max_staleness = 2` |
| Send some tiles with all bits | A quarter of the bytes carries a quarter of the work. Late tiles are already treated like this |
| **Send all tiles with fewer bits** | Kept. For a Gaussian source, a quarter of the bytes would carry about half of the work |
| Let the contribution overtake the hops | Microbatches would wait on that replica for a minute, and every step would wait for them |
| Adapt the bits to the measured progress | Not built. Nodes that all chase a deadline degrade each other, and the plan would no longer determine the bytes |

A tile has 1, 1/2, 1/4 or 1/8 of the bits, and a mix of two neighbouring levels gives any mean. Its size identifies the level, so no statement or stored format changed; a check tries all four.
Plain tiles get least-squares scales, as the entropy-coded ones have, so that a noisy contribution weighs less.

## Which rate

- **The raw uplink** was wrong. Hops overtake a round, and take 55% of a thin uplink but 15 to 30% of a normal one. The bits follow the rate that hops leave.
- **I first exempted every replica with the median uplink,** because those with the most hops deserve the most bits. In a mixed fleet, 2 of 20 then missed the deadline and were suspended (simulated).
- **The median alone** let a stage with 13 thin replicas of 20 send full contributions, and a save took 361 s (simulated). The fastest quarter now sets the pace if the median is too slow for the step interval.
- Tiles follow the raw uplink, with a tolerance of 15%, since a tile that moves takes its optimizer state along. A rate is its node's own word, so the share is bounded at twice the median.

## The cost in loss

`python -m benchmarks.convergence.thin_uplinks CORPORA --stage-count 4` emulates 1,000 steps of English text with the formats of `20b`. Four of eight replicas are thin, and have a fifth of the hops. Held-out loss at equal tokens:

| Their share of the bits | Seeds 0, 1, 2 | Against all bits |
|---|---|---|
| All | 2.808, 2.840, 2.814 | |
| 0.33, as at 20 Mbps | 2.847, 2.843, 2.810 | +0.013, which is within the noise |
| 0.125, as at 10 Mbps | 2.844, **3.100**, 2.832 | +0.036, +0.260, +0.018 |
| None: their contributions are omitted | 2.864, 2.864, 2.892 | +0.053 |

**An eighth of the bits is not shown to help.** Seeds 3 to 5 gave 2.873, 2.885 and 2.851, without controls, which is no better than omitting the work. Seed 1 fell behind from step 300 on, for a cause that I did not find.
Sending a quarter of the bits of half of the tiles is the next thing to try.

## Hops and saves

- **A priority below the hops starved the contribution.** Hops took 75% of 10 Mbps, and 37 MB needed 200 to 330 s. A reduced contribution now has the priority of fetches, which always gets a third.
  In 3 stages of `scenarios/thin_uplinks.toml`, that took the median save from 173 to 140 s. The 12 replicas with 40 Mbps alone had taken 150 s at an earlier commit (simulated, 4 to 6 steps each).
- **One false report moved the pace,** while that was the lower quartile of the fastest uplinks. It now needs a majority.
- Measured with `benchmarks/pilot.py thin:CORES` at 0847cda7, alternating with 0.4.0 on 9 saturated cores:

| | Steps | Tokens/s | Hops at 10 Mbps | At 20 | At 40 | Unpaid |
|---|---|---|---|---|---|---|
| 0.4.0 | 11, 8, 9 | 3,095; 3,108; 3,968 | 10, 4, 13 | 154, 151, 174 | 247, 273, 295 | 26 to 28% |
| New | 14, 13, 14 | 4,978; 4,924; 4,736 | 138, 145, 158 | 278, 276, 280 | 287, 284, 258 | 1% |

This flatters the thin workers: the cores limited the others, and the entropy-coded hops of four stages are about half as large as the nominal ones.

## What remains

In a mixed fleet, loaded replicas delivered only 17 to 95% of some reduced contributions (simulated). [late-contributions.md](late-contributions.md) has the cause and the fix.

Pay ignores the bits, so an upload-bound worker gains by understating its uplink. The supervisor could infer a minimum rate from the saved hops, and aggregators could refuse fewer bits than the plan's.

## The rules of 0.6.0

### Unequal uplinks

Each replica reports its uplink and the share that its hops take. The **full rate** is the stage's median uplink. It rises towards the upper quartile while a contribution takes over a quarter of
`step_interval_s`, and falls while one takes under a tenth. The **pace** is what the median replica's hops leave of the full rate.

| A replica that has | Does this |
|---|---|
| Less than 85% of the pace to spare | Contributes proportionally fewer bits, down to an eighth. Its pay is the same |
| Less than 70% of the full rate | Aggregates nothing |
| A faster uplink | Aggregates proportionally more, up to twice the median and 40% of the stage |

 Long passes overtake a contribution, except while it is [behind its schedule](late-contributions.md).

### Limits

- Rounds wait for the lower quartile of the uplinks. If fewer replicas are much slower, they deliver and are paid for only a part of each contribution. One that delivers no tile in time is suspended for `contributing`.
- If one replica of each stage bridges a partition among workers, and no relay answers, the first step of 2 s takes 12 s, and later ones 5 s (simulated).
- The timeouts of `20b` are calculated. Only a kill and a flag were measured at that width.
