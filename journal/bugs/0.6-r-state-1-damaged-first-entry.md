# r-state-1: a restore within a bucket created a lab that could not start

**Found by** an independent review of [the stored state](../stored-state.md).

**How it showed.** With one wrong bit in the object of log entry 0, the restore reported every entry and fenced the old lab. The new coordinator then repeated that this object was damaged, and never joined the log.

**Cause.** The restore only listed the entries before the stored state. A new coordinator reads entry 0 before it looks for a state, since that entry shows which run the state must belong to.

**Fix.** The restore always reads entry 0, and repairs it from the stored state's copy. A coordinator needs no other entry before the state.

**Cost.** One request.

**Test.** `test_restore_within_a_bucket_repairs_the_entry_that_a_new_coordinator_reads_first` in `tests/cli/test_stored_state.py`.
