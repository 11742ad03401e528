# One lost update stopped all saves for good (limits-5)

**Found by** an independent test of the system's limits, after the design review.

**How it showed.** With one update deleted from the bucket, twelve steps were saved that the store could not rebuild. The next snapshot step never was, although the referee and three workers had the weights.

**Cause.** `store_base` traced the old chain in the store before it uploaded the snapshot from its cache. Nothing checked the chain between two snapshots, and nothing put a file back.

**Fix.** `store_base` takes its step from the log. Before it confirms a step, the referee lists the stage's last two intervals, and puts back what is missing, from its cache or the holders (`referee/repair.py`). It loads a step from its cache and the store together. See [the design](../store-repair.md).

**Cost.** One listing and about one small request for each stage and step, during the upload of the update. With three coordinators and `tiny`, the median of 40 rounds rose from 0.450 to 0.478 s (simulated, one seed).

**Test.** `tests/testbed/test_store_repair.py`.

**What remains.** A listing does not show a flipped bit. Steps are saved on such a file until a read finds it or the next snapshot replaces it.
