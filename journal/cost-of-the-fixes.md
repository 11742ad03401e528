# What the fixes since 0.6.0 cost

Each bug's file in [`bugs/`](bugs) has its own cost. This page collects those that an operator can notice, and compares the whole with 0.6.0.

## The demo

`swarmpipe local` ran alternately at f6c970e5 and 0c3d1c7d, three times each, on an otherwise idle machine with 32 AMD EPYC cores. All figures are measured.

| | 0.6.0 | With the fixes |
|---|---|---|
| Saved steps in 50 s | 45, 46, 45 | 45, 45, 45 |
| Goodput, thousand tokens/s | 116, 137, 122 | 126, 135, 118 |
| Final held-out loss | 1.830, 1.797, 1.806 | 1.823, 1.795, 1.842 |
| CPU seconds | 658, 676, 672 | 676, 680, 665 |

No difference exceeds the spread of the runs. The demo has one flag, one coordinator and a local store, so it shows none of the costs below.

## Single fixes

| Cost | Figure | Source |
|---|---|---|
| Steady flags | Half of the steps (simulated) | [flags-before-steps](flags-before-steps.md) |
| 15 flags an hour | 40 steps instead of 41; unpaid honest hops 3.1% instead of 1.8% (simulated) | the same |
| Storing a verdict's evidence, for which saves wait | 3.7 s instead of 2.4 (simulated) | the same |
| A round | 0.478 s instead of 0.450 (simulated) | [store-repair](store-repair.md) |
| Retention's reads with `20b` | 185 GB in each snapshot interval (projected) | the same, and r-store-3 |
| A repeated backup of 11,373 objects | 6.7 to 7.5 s instead of 1.3 to 1.5 (measured) | operator-10 |
| A restore of 2,000 entries | 4.7 to 6.0 s instead of 3.3 to 3.9 (measured) | [restore-needs-proof](restore-needs-proof.md) |
| Opening a store directory | 1.3 s for 100,000 files instead of 1 ms (measured) | leads-2 |
| The memory and disk that a `20b` worker must have | 8.7 and 40 GB instead of 6.9 and 28 (estimates) | limits-9 |
| Exact sums of sampled tiles | A save of 59 s instead of 52, and 0.9% of the goodput, with 40 replicas (simulated once) | K13 |
| A GPU's kernels run twice | 2.9 times the card's work, and 0.3% of the goodput at 40 Mbps (projected) | K25 |
| A flag waits for repeated passes, so that their hops are paid | A mean step of 169 s instead of 150 with faults (measured, one pair of unequal runs) | [its file](bugs/0.6-flag-leaves-expiring-hops-unpaid.md) |
| A stored state reads its shared chunks back | 9 GB every 7.5 hours after five months of `20b` (projected) | [its file](bugs/0.6-r-state-lead-shared-damaged-chunk.md) |

## Short steps

`scenarios/release_long.toml` saves 4 to 10% fewer steps than with 0.6.0. **The checks of the store cause about 1%, and the rest has no known cause.**
Each pair below ran side by side on 8 cores each, with the default dataset and a RAM disk, while other jobs loaded the machine. The cores alternated. Times are measured means in milliseconds, from step 15 on.

| | 0.6.0, 330 s with faults | fa194b15, beside it | Without the checks, 70 s calm | With them, beside it |
|---|---|---|---|---|
| Saved steps | 777, 783 | 745, 745 | 162, 166, 162, 157 | 160, 160, 159, 160 |
| Goodput, thousand tokens/s | 54.3, 58.2 | 52.7, 58.1 | 61.6 | 61.8 |
| First cutoff to the last prepared stage | 220, 223 | 231, 228 | 226 | 228 |
| From there to the proposal | 1.9, 1.4 | 4.5, 4.6 | 1.5 | 4.4 |
| From there to the commit | 19.5, 19.1 | 23.2, 24.0 | 21.8 | 22.5 |
| From there to the next cutoff | 175, 179 | 177, 186 | 180 | 179 |
| **A step** | 416, 422 | 436, 443 | 429 | 434 |
| Cores that the three coordinators use | 0.80, 0.81 | 0.91, 0.93 | 0.88 | 0.92 |

The third column is a patched build without three checks. A single figure is the mean of four runs.

- **The listing of verdicts** before each step costs 3 ms, in every pair. It must follow the last prepared stage, so it cannot overlap the round.
- **The listing before each entry** costs about 1 ms. I first blamed it for all 4 ms that the commit has gained. Overlapping it with the put of the records would gain less than the noise, so the code is unchanged.
- **The referee's check that the store rebuilds the previous step** runs beside the replays. A round waits for the referee under 0.5 ms longer than for those, on average.

Together they cost 5 ms of the 20, and one of the four pairs was faster with them. The other 15 ms are spread over the round, the commit and the delay to the cutoff.
All processes share the 8 cores, so the coordinators' higher CPU use may explain some; they were not profiled. The gap did not grow between the second and the fifth minute of the first pair.
In calm runs of 60 s under heavier load, c72b20d6 saved 114 steps beside 119 of 0.6.0, and 113 beside 104 of fa194b15, which saved 98 beside 94 of 0.6.0. Those contradict each other, so they do not date the loss.
A bucket's listings, which take a round trip to its service, have not been timed.

## Formats

The wire version is 7. The log has new entry types and fields, and the index of a store directory has version 2, so 0.6.0 cannot open a lab once this code has run on it. The first start replays the log.
