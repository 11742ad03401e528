# r-state-2: a damaged record before the stored state was not reported

**Found by** an independent review of [the stored state](../stored-state.md).

**How it showed.** One record of step 5 was damaged in the bucket, and the lab was restored within that bucket. The restore, `status`, the logs and the events said nothing, and repeated backups succeeded. Only `check` or a first backup failed, perhaps after the operator had discarded the last intact copy.

**Cause.** The restore only lists those records. The background copy of the new coordinator read the damaged one every minute, and suppressed the error like a temporary one.

**Fix.** The copy keeps a `LostObjectError` until it has finished, and `status` has it as a `store` alert that names the object and the repair.
Reading every record in the restore would find the damage before the fence, but takes the hours that the stored state has removed.

**Test.** `test_lost_record_before_the_state_is_an_alert_until_the_store_has_it_again` in `tests/runlog/test_stored_state.py`.

**What remains.** The alert follows the restore by the duration of the background copy.
