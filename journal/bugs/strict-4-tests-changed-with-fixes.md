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

## The second review

| Test | The original on today's code | Now |
|---|---|---|
| An aggregator that feigns crashes | Its assertions are all kept. The added one on the escrow was also satisfied by forfeited hops | A further case has earlier honest work, all of whose escrow must become void |
| A relabelled gradient, with the exit of an older copy disabled | Fails. The cheater leaves, and its escrow stays pending for more than 30 s | A further case has the original cheater, which must end the run with no final credit |
| Two pauses without their last step | Not run, since a pause now saves that step | Both use a pause for divergence. The test of colluders fails without the quorum on a root |
| Zero gradients, with every update sampled | Fails, since [an unsampled skip](K9-unsampled-forgeries.md) is paid | The original is an expected failure again. The changed test and 13 cases of `test_gradient_dither.py` fail without the dither |
| A forced settlement that waits for a passed update | Passes | Kept. The wait only ensures what the test asserts of its setup |
| The volunteer's journey without a low priority | Not run | `join` must reach `nice` 15, and a worker that is one level lower must earn credit. That showed [a cause of failures under load](strict-7-resumed-runs-fail-under-load.md) |
| `vanish_when_audited` with empty replies | A refusal is [no answer](ledger-7-relay-refusal-voids-credit.md), so it forfeits only at the deadline | A simulated case has the refusing cheater, which must then have no credit |
