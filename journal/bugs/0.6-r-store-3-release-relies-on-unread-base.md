# Retention deleted intact snapshots in favour of a damaged one (r-store-3)

**Found by** an independent review of the fix of store-5.

**How it showed.** One bit of snapshot 16 flipped in a bucket at step 25. The leader then deleted the spare snapshots 20 and 24, and at step 37 the retained step 23 could not be exported.

**Cause.** A release read the updates that replace a spare snapshot, but not the snapshot from which they start.

**Fix.** It reads that snapshot too. If the read fails, the spare snapshot stays. The read also reports the damage to the referees, which repair it if they can.

**Cost.** One more snapshot of each stage in three of four snapshot intervals: about 60 GB in each interval of `20b`, beside 125 GB (projected).

**Test.** `test_spare_snapshot_remains_if_the_snapshot_before_it_is_damaged` in `tests/replication/test_retention.py`.
