# A coordinator that woke on an old etcd log forked the stored log (store-9)

**Found by** an independent test of the store.

**How it showed.** A frozen coordinator woke after etcd's data had been restored from a copy, and acknowledged entries at indices that the bucket already had. No coordinator stayed up afterwards.

**Cause.** Only a start compared the ordered log with the store.

**Fix.** With several coordinators, an append first lists its index in the store. If another entry is there, it moves the ordered log's end to the store's and catches up. That holds for directories too.

**Rejected.** A check between the ordering and the put leaves the wrong entry in etcd, and if the store is only one entry ahead, no later start can skip it.

**Cost.** One more listing for each entry: three round trips to the store instead of two.

**Test.** `test_running_coordinator_on_an_old_ordered_log_forks_nothing` in `tests/coordinator/test_replicated_log.py`.

**The second half.** The check and the ordering are not atomic. A coordinator that froze between them or before its put, and woke on an etcd copy that ended at that index, acknowledged its own entry and went on with the fork.
Each writer now also lists the index after its put, as a lone coordinator with a bucket did already, and acknowledges nothing if the store continues with another entry. That costs a fourth round trip.

**Wrong guess.** That listing seemed enough. In one case of the test, a peer's hint that the store had three entries made the woken coordinator apply its own third one without a check. A hint now names the position, with its hash.

**Test.** `test_coordinator_that_freezes_within_an_append_acknowledges_no_fork`.

**Remains.** The unacknowledged entry stays in the store, where readers skip it once the true one has a successor. If the true one is the last, the lab refuses to go on until etcd's old data is removed.
