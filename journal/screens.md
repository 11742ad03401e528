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
