# Above its quota, etcd's log could be neither read nor compacted

**Found by** a review of the code for root causes.

**How it showed.** After a restart, a coordinator could not read the log until the operator had raised the quota.

**Cause.** etcd then refuses each transaction that contains a put, and both the format check and the compaction had one.

**Fix.** The format check reads first, and compaction only deletes. The operator still has to defragment etcd and disarm its alarm, as the error says.

**Cost.** None.

**Test.** `test_full_database_can_be_read_and_compacted`.
