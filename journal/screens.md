# Screens

## Problem

At a 2% audit rate a cheater works for 50 updates before its first audit, and saved steps cannot be undone. Gross cheats
must be caught inside one round, about three round trips, without the subject's offset (200 KB at `small`, 208 MB at `20b`).

A screen replays the first 32 tokens of one sequence, which is one hashed chunk of each tensor, with the screener's weights.

## Which pass to screen

Measured with `detection.py --kind gross`: 24 nodes turn dishonest at a random phase of the step.

| Screened at each cut | Median delay | Nothing saved | Of the 16 forward cheats |
|---|---|---|---|
| A hop of the latest admitted update | 3.7 s | 15 of 24 | 8 |
| That, with the latest forward pass | 2.3 s | 24 of 24 | 16 |

The first run had 8 Mbps links and the second 6 Mbps. The last stage lodges a microbatch about a second before the first
stage does, so other replicas saved a cheater's activations before it had any dishonest update to screen. The subject
chooses its latest pass, which a prepared cheater can exploit, but the latest update was just as predictable. Asking a
successor for the receipt would be no safer, and needs another connection. Random screens cover only lodged hops.

## The update tile

The plan was to correlate the prefix's weight gradient with one tile. On 1,298 honest `tiny` screens, as z-scores against
a random tile:

| Statistic | Minimum | 0.5% | Median |
|---|---|---|---|
| Cosine of the tile with the prefix's gradient | −34.8 | −14.4 | 10.2 |
| Cosine of the row Gram matrices | −0.8 | −0.5 | 4.4 |
| Cosine of the column Gram matrices | 1.6 | 4.2 | 28.0 |
| Both, with normalized rows and columns | 2.3 | 5.0 | 21.9 |

The plain cosine is useless: gradients have low rank, so the other tokens of the update can outweigh the prefix in either
direction. What they share is the subspace. The last statistic, with an alarm below 2, misses about 3% of random tiles.
At `small` its minimum was 9.5 in 662 screens. It cannot see a negated tile.

## Cost

A screen took 4.5 ms against 17 ms for a whole `small` hop of 16 times the tokens, so a prefix is far from free. Two
shortcuts together cut screens from 1.74% to 1.13% of compute:

- The backward pass runs only if a test without the model is inconclusive. The residual path makes an honest input gradient
  resemble the incoming one, and the value matrix's columns must follow the stage's input.
- The screener uses the local weights that it has loaded. This doubles the variance of the error. In one run the first stage
  became very sensitive (one step moved its output by 5%), a fifth of its screens raised alarms, and an honest screener was
  banned. A screen is now repeated on the saved step before an alarm, and alarms in a noisy stage count against nobody.

## Below the alarm

Colluders and stale weights had a median error of 0.24, against 0.06 for honest nodes and an alarm at 0.55. Two consecutive
unusual screens now draw the next update. The eight colluders of `detection.py --kind subtle` were flagged after a median
of 37 dishonest updates before this change (seed 1) and 13 after it (seed 2); `stale_weights` after 31 and 17.

## False alarms in the first steps

`trust_calm.toml` was simulated with 6 replicas a stage, one coordinator and `job_s=0.02`. Seeds 13, 1 and 2 raised 3, 3
and 2 honest alarms at 620a99f, and 8, 13 and 17 shortly after 851b899. Of those 38, 33 were `screen_activation` in steps
1 to 5, and 5 were `screen_gradient` of the last stage by step 11. Seed 13 had no alarm from step 8 to step 58; the other
seeds ran 13 or 14 steps. Seed 13 had none in 14 steps with `local_learning_rate=0.0002`, or with `warmup_steps=20`. This
suggests that the local offset, which a screen omits, dominates the change that an untrained stage makes to its input.

The commit that raised the count is not isolated. bf1e184, 3180ad0 and 218d9bc precede 620a99f. Seed 13 already had 8
alarms at the parent of fb9618f, against 10 at 7944f86, and 9 with `initial_embedding_rms=0.6`. Neither `screens.py` nor
`screening.py` changed between 620a99f and that parent. Stale hops in emulated runs were not measured.
