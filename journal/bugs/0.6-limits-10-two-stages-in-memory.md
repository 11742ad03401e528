# limits-10: a worker held two stages after a restore, and exited above its cap

**Found by** `benchmarks/whole_stages.py`, with stages of 285M parameters and the cap that `plan` prints.

**How it showed.** After a lossy restore, a worker started again within its process, and exited five seconds later with 2.6 GB under a cap of 2.45. It had done no work in that session.

**Cause.** A job that has begun on a thread cannot be cancelled, and it references its stage. The runner collected garbage once, while that job ran, and the next worker loaded the stage at once from its disk.
A job takes milliseconds with `tiny`, and up to a minute at this size. I inferred this from the times in its log; the unit test reproduces it.

**Wrong guess.** A leak. With 39M parameters, no object of the former worker was left at the next one's start.

**Fix.** The runner waits for the worker's threads before it goes on. That replaces the later collection in the accounting task.
A move or new settings replace the replica within a worker, and had the same single collection after 1 s. It is now repeated until the former replica is gone, and the check of the cap collects before it judges.

**Cost.** A restart, or the exit after a drain, waits for one job. A replica with new settings can still load its weights while a side job holds the former ones.

No run at that size has since completed the phase after the restore, because of [limits-9](0.6-limits-9-worker-exceeds-planned-memory.md).

**Test.** `tests/volunteer/test_former_stage.py`.
