# A coordinator that woke on an old etcd log forked the stored log (store-9)

**Found by** an independent test of the store.

**How it showed.** A frozen coordinator woke after etcd's data had been restored from a copy, and acknowledged entries at indices that the bucket already had. No coordinator stayed up afterwards.

**Cause.** Only a start compared the ordered log with the store.

**Fix.** With several coordinators, an append first lists its index in the store. If another entry is there, it moves the ordered log's end to the store's and catches up. That holds for directories too.

**Rejected.** A check between the ordering and the put leaves the wrong entry in etcd, and if the store is only one entry ahead, no later start can skip it.

**Cost.** One more listing for each entry: three round trips to the store instead of two.

**Test.** `test_running_coordinator_on_an_old_ordered_log_forks_nothing` in `tests/coordinator/test_replicated_log.py`.

**Remains (from reading).** The check and the ordering are not atomic. A coordinator that freezes between them, and wakes on an etcd copy that ends at exactly that index, still stores one wrong entry.
A leader's handover skips the check, because it must work without the store.
