# The backlog of an unreadable dataset slowed the leader, and then starved the other datasets

**Found by** an independent test of the clients.

**How it showed.** A dataset with weight 19 of 20 was unreadable. The coordinator's CPU rose from 23% to 77% in 240 s. After an outage of 40 s, the other dataset had none of the next 4,227 hops.

**Cause.** The failed dataset's batch ids are still leased, and wait in the log. The leader mapped each of them to its dataset for every lease, and reissued all of them before any new batch.

**Fix.** The leader caches that mapping. If the unsaved batches would leave a dataset under half of its share of a lease, they alternate with new ones.
On real processes, the CPU then stayed at or below 20%, and the other dataset had 98 of 4,043 hops. A dataset whose share of a lease is under two batches has no such protection.

The backlog still grew. Once it has 16 leases' worth of batches, the next lease therefore starts a data phase without that dataset, whose share comes from its backlog.
Those reads detect the repair, and the dataset returns when half of the backlog is trained. After an outage of 40 s on real processes, the other dataset had 198 of 3,004 hops.

**Cost.** A backlog takes twice as long to train. A long outage's share is not made up. A dataset with one unreadable shard stops once that shard's batches fill the backlog.
A stored entry and a data phase each have a new field with a default.

**Test.** `test_backlog_of_a_repaired_dataset_starves_no_other_and_is_trained_once` in `tests/coordinator/test_unreadable_datasets.py`. It tests a new class, so the evidence against the earlier code is
the original script. The two tests after it cover the bound.
