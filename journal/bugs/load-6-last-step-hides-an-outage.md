# A finish voided honest escrow while the lab was cut off from most workers

**Found by** an independent test of the core.

**How it showed.** The lab lost its routes to 8 of 14 workers, and `admin finish` followed. The other 6 saved the last step, and a running worker lost 52 of its 107 credits.

**Cause.** Deadlines ran while most workers of the latest step were connected, so one step made the remainder a majority.

**Fix.** They also need most of the largest swarm of the latest 16 steps. Workers that sent `Leave` or were excluded count as reached (`StageStatus.departed_count`).

**What remains.** After 16 steps without them, the lost workers count as offline. Without such a bound, every swarm that has shrunk would need `admin finish --force`.

**Cost.** If half of the swarm crashed within 16 steps of a finish, an absent worker's open audit delays it until they return or until `--force`. The status says why.

**Test.** `tests/testbed/test_outage_before_finish.py`.
