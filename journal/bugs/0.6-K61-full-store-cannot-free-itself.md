# A full store stopped all saves, and could not delete to recover (K61)

**Found by** the developers, who documented it, and the design review.

**How it showed.** With a full store, lowering `retained_steps` deleted nothing.

**Cause.** A release was due only after further steps, and its entry needed space.

**Fix.** A release is also due after a failure, a backup, a stall of saving, or a lower `retained_steps` (`retention_service.py`). A directory refuses all objects but the log's in its last 256 MiB, or the last eighth of a smaller disk. A snapshot that a full bucket cannot confirm no longer fails the release.

**Cost.** That reserve, on a backup's disk too.

**Test.** `test_full_store_frees_itself_once_fewer_steps_are_retained` in `tests/testbed/test_store_repair.py`, and `tests/store/test_retention_support.py`.

On real processes, a lone coordinator's store on a disk of 12 MB filled at step 51, and saving resumed after `retained_steps` was lowered from 500 to 16.
The simulated test at first depended on which step had the best loss, since an early one keeps the steps before it. It now leaves the best steps out.

**What remains.** If another program takes the reserve, or a bucket refuses even a log entry, somebody must free a little space first.
