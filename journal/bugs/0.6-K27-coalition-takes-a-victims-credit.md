# K27: in a wide stage, a coalition takes most of one worker's credit (open)

**Found by** the benchmarks of [blame](../blame.md). K26, in which the coalition only delays, has [its own attempts](K28-delays-take-a-victims-credit.md), and was not run again.

**How it shows.** Five of the six replicas of a later stage drop the gradients of one replica of 40. It earns a quarter to two fifths of the median, and nobody is penalized.

**Cause.** The victim's microbatches are too small a share of a colluder's for its failure rate to stand out.

The attempts are in `benchmarks/alternatives/victim_defenses.py`. All figures are simulated, over 20 steps and with seeds 1, 2 and 3 unless stated.

**Failed attempt: a weight for each edge.** A pair is separated only after three steps of failures, so the supervisor instead lowered an edge's share from its first located failure, by up to 64 times. A false report can then only close the liar's own edge.

| The victim's credit, and the median | Today | With edge weights |
|---|---|---|
| The coalition is in the next stage | 11 of 39, 11 of 41, 15 of 41 | 13 of 43, 15 of 41.5, 13 of 39 |
| It is two stages on | 14 of 34, 8 of 34.5, 15 of 34 | 13 of 26, 14 of 31.5, 16 of 30.5 |

The victim gains at most six credits, and in the second row the median loses 9 to 24%. I expected the first row to pass. The victim has about two hops a step, so it probably needs most of the run to lose one on each bad edge, while the weights decay.

**Failed attempt: a test of each receiver against each earlier node.** A colluder fails rarely, but always on paths through one node. An observer counted the located failures by receiver and by earlier node of the granted path, with their reporters.
Two stages on, the strongest pair of a colluder had 7, 6 and 6 failed paths in the three runs. That of an honest replica had 6, 5 and 6, from five or six different reporters, and on up to two thirds of that pair's paths.
Any threshold that suspends a colluder within these steps would suspend honest replicas too, so the rule was not built.
Those failures are microbatches that waited at the honest replica until it could route them. That took 4.7 s in the median, against 1.2 s for all of its hops, and its own timer starts only when it sends (seed 1, 82 failures).

**Failed attempt: the share of a pair's paths.** A count does not separate them, but in 48 steps a share does: each colluder failed at least 86% of one pair's paths, and no honest replica more than 24% of its worst pair's.
`--path-test` suspends a receiver that has failed four paths through one earlier node, 70% of that pair's, with three reporters.

| Two stages on, 48 steps | The victim's credit, and the median | Penalized colluders, of five | Penalized honest nodes |
|---|---|---|---|
| Today, seeds 1 and 2 | 30 of 88, 25 of 89.5 | 0, 0 | 0, 0 |
| With the test | 42 of 88, 37 of 84 | 5, 5 | 0, 1 |

It is the first rule that finds the coalition, and doubling suspensions should help the victim more in a longer run. It was not put into the product:

- The victim still lost over half of its credit, and an honest node was penalized, for a cause that I did not trace.
- It used the granted paths. A supervisor would have only its reporters' word for the path of a lost microbatch, so three colluders could frame a receiver.
- With 167 replicas, a colluder sees the victim's microbatches 1.5 times in 16 steps, so four failures take over 40 steps. A stage also has tens of thousands of such pairs in each step, which needs a much higher threshold.
- It cannot judge the next stage, where the victim is the only reporter.

**Not tried.** Hiding the path from later stages would leave only a victim's neighbours able to recognize its microbatches. Receipts, grants and repairs all use that path.

**Test.** `test_coalition_that_drops_a_victims_gradients_in_a_wide_stage_is_penalized`, an expected failure. Its coalition is in the next stage, so a fix must also be run with `--distance 2`.
