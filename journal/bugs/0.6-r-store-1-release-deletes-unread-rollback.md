# A 503 for the snapshot of a rollback made retention delete it (r-store-1)

**Found by** an independent review of the fix of store-5, which caused it.

**How it showed.** A bucket refused the reads of that snapshot until the next one was stored. The leader then deleted it, and the four steps from the rollback on were lost.

**Cause.** A release left the unread snapshot out, and `add_lost_steps` kept only the previous segment. No update leads from that segment to a rollback's step.

**Fix.** A step that the readable files do not rebuild also keeps each new snapshot before it that is unreadable or incomplete.

**Cost.** None without a fault.

**Test.** `test_unreadable_snapshot_of_a_rollback_remains` in `tests/replication/test_retention.py`.

**What remains.** An unread snapshot is still released if the listed updates replace it. These are not read first, so a second fault among them loses steps.
