# Spending a monthly traffic cap

## Problem

0.3.0 worked at full speed until 95% of `--monthly-traffic-gb` was gone, and counted by calendar month. At `20b`, a 1 TB cap ended a six-hour day's work on the 11th,
so all capped volunteers would leave in the same week, and a household billed from the 15th could be charged for two caps in one period. `doctor` mentioned neither cap.

## Options

The figures are projected by `doctor --model 20b` with the formats of 0.3.0, for a machine of 1,610 GFLOP/s: 11.7 Mbps for averaging and audits whatever its speed, 5.3 Mbps for hops,
15.3 GB an hour in both directions, and 4.2 GB to download the stage. A cap of 1 TB leaves 31.7 GB a day.

| Rule | Share of the bytes that carry hops | Days with work |
|---|---|---|
| Full speed until the cap is gone, six hours a day | 30% | The first 10 |
| A constant rate for the whole month, 1.5 Mbps | 0%: averaging alone needs eight times that | All |
| Full speed until each day's share is gone | 27%, and 0% with a cap of 100 GB, whose daily share is less than the download | All |
| **The same, but a session lasts until its download is 5% of its traffic** | 30% | Every second or third |

The last rule needs no knowledge of the model. The worker measures the bytes before its first hop, and the days that it skips follow from the allowance.
Volunteers' sessions start on different days, so the swarm's capacity no longer has a monthly cycle.

## Not built

An end stage sends one tensor a hop instead of two, so placing capped volunteers there would raise their credit for each byte by up to 18% (computed from the rates above).
Only 2 of 24 stages have that advantage, and the leader does not know the caps.
