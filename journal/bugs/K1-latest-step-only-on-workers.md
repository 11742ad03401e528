# The latest saved step was only on workers

**Found by** the independent check of 0.3.0.

**How it showed.** Wiping a stage's replicas within half a second of a save left no copy of that step, and the run needed a rollback or a restore.

**Cause.** Copies were counted at the commit, and the referee fetched the update afterwards.

**Fix.** The leader holds each stage's record (`coordinator/leader/referee_copies.py`) until an owning referee has stored the update and verified that its files rebuild
the step (`referee/candidates.py`). Waiting always would stop a run whose referee is down or cut off, against promise 5. A referee is therefore skipped once it is silent
for 4 s, or after it has missed one step's timeout, until it has that step. The timeout exceeds `heartbeat_timeout_s`, so a record whose holders have vanished is
withdrawn instead of being saved without the referee. `status` alerts while no referee has the latest steps. Without a referee, a leaving holder hands over (leads-1).

**Failed attempt.** The first version called the referee only directly, so a run whose leader could not reach the referee never finished. Requests now also go through the
other coordinators (`coordinator/referee_routes.py`).

**Later faults of the fix.** An independent test of the fix noted that each repeated round renewed the referee's timeout. In the simulator, restarts in every stage then stopped all saves while the referee
reached no worker. The leader now waits at most three timeouts for one step, and a referee that is still fetching a saved step counts as having missed it. A referee also follows no step before it has
the whole log, since a new snapshot could delete the target of a rollback that it has not read yet.

**Cost.** With `max_staleness = 1`, the longer save lengthens the steps more: simulator seed 1041 has steps of 8.8 s instead of 7.1 s without the wait, and fails the simulator's bound on their length. It has 8 to 10 s
on 0.4.0 too, with other faults, but passes there on its first steps. One download of the update by a referee in every save. In `make demo` on 4 cores, two runs each, the median time from the last prepared stage to the commit rose
from 0.015 to 0.23 s, and 50 s had 29 steps instead of 32 or 33. The saved tokens were 2.4 and 2.9 million, against 2.5 and 2.8 million with 0.4.0; the later runs include
other fixes. At `20b`, the updates of all 24 stages now cross the referees' links before the commit instead of after it; that was not measured. A referee's crash delays
one save by 4 s, and a referee that cannot download delays one by the timeout. Three new messages.

**Test.** `tests/testbed/test_referee_copies.py`.
