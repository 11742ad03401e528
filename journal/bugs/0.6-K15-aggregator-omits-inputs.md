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

**Second failed attempt.** The supervisor kept each tile at random, with its share of the median's contributors as the probability. A forger's expected influence is then the same whatever it omits.
In a scripted stage of eight, over 16 steps (one run each), an aggregator with four tiles saved these:

| Its inputs | Today | With the random rule |
|---|---|---|
| Four of eight | 12 tiles in three steps, and then a suspension | 4 tiles, and the same suspension |
| Seven of eight, as with one broken link | All 64 | 17, and then a suspension |

Tiles with a doubled share were still saved, and an aggregator with one broken link lost its duty. The rule was not kept.

**Why no exact rule exists.** An aggregator that discards an input sends the same messages as one that never got it. The lab could tell them apart only by relaying the input itself.
The first row is the bound: three steps, in that aggregator's own tiles, and then a suspension that doubles.

**The clip bound has no cap.** This had no attempt in code. The bound follows the root of the hops, as an honest sum does, so a cap would clip every honest GPU.
It would not stop a colluder either: 25 times the hops give five times the bound under one key, and 25 bounds under 25 keys.

The shift of a sum is [fixed](0.6-K13-shifted-sum-is-never-found.md).

**Tests.** `test_aggregator_cannot_double_its_share_by_omitting_half_of_the_inputs` and `test_clip_bound_of_a_fast_worker_has_a_cap`, which are expected failures.
