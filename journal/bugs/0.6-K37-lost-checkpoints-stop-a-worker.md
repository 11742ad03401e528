# K37: a worker without its checkpoints exited at every start

**Found by** the independent check of 0.6.0, which failed with 951 credits held. Only its expectation was changed then.

**How it showed.** With a check of a contribution open, the worker exited at each start until its owner forfeited the credit.

**Cause.** The tiles of an update are not stored. A later process recomputes them from the saved steps that its passes used, and read those only from its own disk.

**Fix.** It downloads a missing step, verified by the root in its evidence, and keeps it with its checkpoints until the check closes. The sources are the stage's replicas, and a referee through the supervisor.
Replicas keep only recent steps, so the referee rebuilds the step from the store. It does so only for a step that a logged check of that worker can need, also in a wide stage, and within the worker's usual budget.
A failed download is repeated at the next attempt of the check. The independent check no longer excuses such an exit.

**Not chosen.** Storing the tiles: that is the largest part of an update's evidence, and would wear every disk for a rare fault.

**Cost.** One snapshot for each missing step. The lab's budget allows two in a snapshot interval, so a check whose steps no replica has can take more than one interval (arithmetic). No message or format changed.

**Test.** `tests/testbed/test_lost_checkpoints.py`. In a real lab of eight workers, five were killed in turn and returned five steps later without checkpoints. They downloaded 21 steps, none exited, and the finish held no credit.
On 0.6.0, the first one exited, and 28 credits stayed held (measured, one run each).

**What remains.** The credit stays held and compensable in three cases. In the first and the last, the worker still exits:

- The store has released the step, because the worker was away for longer than `retained_steps`, and its own checkpoints are gone too.
- Its invite is revoked, so it may read no weights.
- The directory is a copy from before the checked update. Its hop records, offsets and tensors were only in the later copy, since neighbours release theirs within a few steps. No download exists, and [a forger could claim the same](leads-5-older-directory-voids-credit.md).

[A later fix](0.6-K37-worker-exits-at-each-start.md) pays the revoked worker, and ends the exits.

**Review.** In a real lab with two referees and a bucket, four workers were wiped in turn, two of them while one referee was dead. They downloaded 21 steps, none exited, and the finish held no credit. A forger that was wiped before its verdict was flagged after its return (one run).
