# A forged tile was saved before its check ended

**Found by** a review of the trust boundary.

**How it showed.** An aggregator that negated a tile was flagged after 1 to 20 forgeries, all of which stayed in the weights.

**Cause.** Only a sample of the tiles was checked, and no round waited for a check.

**Fix.** When an aggregator has reported its tiles, the supervisor draws a replica to replay all of them, while the result is stored. The round is prepared only once each tile of its result has
passed. An overdue auditor is joined by a second one, and then by the referee. If a tile fails or none of the three is served, the result is revised without that aggregator's tiles, and
one of them gets a logged check. The replays are not logged, since a failover discards their round. The earlier sample remains as a second replay, which tests the first one's attestation.

**What remains.** A partner that is drawn as the auditor can pass a forgery. With 5% colluders, a forger that serves only partners succeeds in about one round of ten, and is otherwise suspended and
checked (arithmetic). More auditors lower that share, at one more upload each, but no number of peers makes it zero.

**Attempt with the referee.** It replayed every tile in a simulation of `20b` with 3 stages of 8 replicas and an unlimited link at the lab. That worked: 4,070 tokens a second instead of 4,198 (one seed).
It does not scale, because the referees download every contribution. With 4,000 workers that is 870 GB a step, or 1.9 hours at 1 Gbps, in which a quarter of the workers leave with unsaved and unpaid work (arithmetic).
Promise 5 also needs saves without a referee. It was not adopted. A referee's sample of the tiles would leave the others, like any [unsampled forgery](K9-unsampled-contributions.md).

**Later repairs.** The replays shifted the checks of a settlement without a referee, and showed that a check went to that referee whenever all auditors were busy. It now stays queued.
At first, each attempt had half a second more. An auditor that ignored its tasks then delayed 7 of 46 rounds by 1.1 s, and one seed's loss was 0.028 nats above its control's. That margin now precedes only the omission,
and the same seed is 0.013 below. Chance may explain part of that difference.
An independent test found that, without a referee, one false accuser disputed a tile of every other replica, and became its stage's only contributor. A party to a dispute now opens no second one.
The same test had a forger that, on seeing an honest auditor, withheld its tiles from the replicas too. They were then omitted without a check, which now follows that omission as well.

**Cost.** An aggregator uploads its inputs and parent states once more.

| | Before | After |
|---|---|---|
| Upload of a middle stage of `20b` with 167 replicas, a step (computed) | 270 MB | 495 MB |
| `plan` for 4,008 workers of 2,400 GFLOP/s | 57,300 tokens/s, 80 days | 46,400 tokens/s, 99 days |
| The same for 1,008 and for 240 workers | 11,200 and 1,640 tokens/s | 8,200 and 840 |
| `strategies.toml`, 130 s, 15% slow uplinks, one simulation each; the second includes other fixes | 36 steps, 5,062 tokens/s | 8 steps, 3,570 tokens/s |
| Simulated `20b` emulation, 3 stages of 3 replicas: a round; a step; saved hops a second | 2.0 s; 8 s; 16.7 | 9 to 16 s; 16 s; 14.6 |
| The same with 12 replicas | 2.8 s; 8 s; 66 | 9 to 18 s; 20 s; 67 |

The simulated rows are steps 2 to 5 of one seed. Their model has seven tiles in a middle stage, and a much larger state for each parameter than `20b`. A supervisor also sends each auditor the plan's
contributors and their keys, about 3 MB a step at `20b` (computed). No real swarm of that size has run with the replays.

**Test.** In one run of real processes, the first forged tiles of `bad_aggregate` were rejected, and it was flagged 1.0 s later. The tests are
`tests/coordinator/test_tile_replays.py` and `tests/testbed/test_tile_replay_cases.py`. `test_forged_tile_that_only_a_partner_passes_is_not_saved` in
`tests/known_bugs/test_forged_work.py` is an expected failure.
