# Tests that became less strict beside the fixes of 0.5.0

**Found by** a reviewer who had made none of those changes, read each changed line of the tests of 0.4.0, and ran the originals of the doubtful ones on the new code.

| Test | The weakening | The original | Now |
|---|---|---|---|
| A moved worker's audits | Only the referee audited | Failed on [a bug](strict-1-suspended-replica-blocks-a-refill.md) | Restored |
| A relabelled gradient | 60 steps and 20 s, instead of 30 s | Passed | Restored |
| An aggregator that feigns crashes | No bound of three steps on its forgeries | Passed | Restored, beside the new assertions |
| Supervisor hosts | Penalties of honest workers were excused | Passed | Restored |
| A late check of a tile | Every contributor was sampled | Failed. Its cheater now also delays the round's replay, so its tiles are omitted and it rarely forges | With the default sample and the original limit, a cheater that serves the replay must be flagged. The original cheater must get no tile saved |
| Withheld contributions | No screens | Failed. Its unserved screens now defer its first forgery from step 1 to step 6 | A cheater that serves screens has the original limits, with and without them. For the original cheater, the 10 steps count those with a forgery |
| The decoy | It served the screens of honest updates, and the test chose its sample | Failed, since none of its updates is saved and no credit can become void | A further case has the original cheater, which must have no credit at any time |
| A finish with a stored flag | The referee failed only after the coordinator's restart | Failed. A single coordinator [needs a referee to restart](durability-2-old-coordinator-disk.md) | Further cases crash the whole lab, with one and with three coordinators |
| The first cutoff | No limit of 14 s | Failed. [Tile replays](K10-forged-tile-is-saved.md) delay the save from 10.2 to 15.5 s; the cutoff is at 8.0 s in both | The cutoff must come within 12 s, and its round must be saved. The original is an expected failure in `tests/known_bugs/test_step_duration.py` |
| Repaired microbatches | Any later repair satisfied it | Not run. It could stop one step before the save | Only the repairs up to the original end count |

The bounds of the sampled cheats are statistical. On seeds 1 to 6, the three steps of the crashing aggregator and the 10 steps of the original withholder were each exceeded once. The tests keep their seed 1.
