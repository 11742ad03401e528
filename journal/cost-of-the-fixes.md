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

The listings of the store before each step and each entry have not been timed.

## Formats

The wire version is 7. The log has new entry types and fields, and the index of a store directory has version 2, so 0.6.0 cannot open a lab once this code has run on it. The first start replays the log.
