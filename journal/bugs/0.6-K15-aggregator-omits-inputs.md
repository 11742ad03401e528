# K15: an aggregator can omit half of its inputs (open)

**Found by** [the attacks on tiles](../tile-attacks.md).

**Cause.** Nobody can prove that an input arrived in time, so a tile is only required to have half of the median tile's contributors.

**Failed attempt.** A stricter share would be free if honest tiles were never near the limit. An observer counted the contributors of each kept tile in seeds 8 to 39 of the simulator's honest search, which has faults and no cheater: 2,478 tiles in 318 rounds.

| Required share of the median | Honest tiles that would be omitted | Rounds |
|---|---|---|
| Just over a half | 0 | 0 |
| Three quarters | 10 | 4 |
| All | 27 | 15 |

Just over a half would pass the test, and only makes a cheater keep one more input. Three quarters already omits honest tiles, and an aggregator that loses all its tiles is counted as failed. Neither was kept.

The shift of a sum by 1.5% had no new attempt. That tolerance covers [the rounding of an honest sum](../tile-sketches.md#the-sum-norm-bounded-sketches).

**Test.** `test_aggregator_cannot_double_its_share_by_omitting_half_of_the_inputs`, an expected failure.
