# Pinned checkpoints exceed the disk estimate (open)

**Found by** a review of the open bugs.

**How it showed.** The estimate has two segments, each a snapshot and its updates. In 34 simulated steps with three replicas and `audit_rate = 0.2`, a worker kept up to three, and five while no referee ran.
A worker whose `--max-disk-gb` is close to the estimate can then exceed it, and [stops working](caps-1-disk-cap-abandons-audits.md).

**Cause.** Evidence pins the steps that its check needs. A segment is deleted only at a later snapshot at which it is not pinned.

**Fix.** None was tried. Deleting a pinned step would void honest credit, and an estimate for every possible outage would refuse machines that never need that space.

**Cost.** None.

**Test.** An expected failure in `tests/known_bugs/test_long_outages.py`.
