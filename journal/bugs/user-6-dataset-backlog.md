# The backlog of an unreadable dataset slowed the leader, and then starved the other datasets

**Found by** an independent test of the clients.

**How it showed.** A dataset with weight 19 of 20 was unreadable. The coordinator's CPU rose from 23% to 77% in 240 s. After an outage of 40 s, the other dataset had none of the next 4,227 hops.

**Cause.** The failed dataset's batch ids are still leased, and wait in the log. The leader mapped each of them to its dataset for every lease, and reissued all of them before any new batch.

**Fix, in part.** The leader caches that mapping. If the unsaved batches would leave a dataset under half of its share of a lease, they alternate with new ones.
On real processes, the CPU then stayed at or below 20%, and the other dataset had 98 of 4,043 hops. A dataset whose share of a lease is under two batches has no such protection.

**What remains.** The backlog still grows until the repair or until the dataset gets weight 0, and the CPU time of a step rose from 0.28 to 0.46 s in 240 s. A logged phase without the dataset would bound it,
but needs a probe for the repair, since no batch would read the dataset. That was not attempted.

**Cost.** A backlog takes twice as long to train.

**Test.** `test_backlog_of_a_repaired_dataset_starves_no_other_and_is_trained_once` in `tests/coordinator/test_unreadable_datasets.py`. It tests a new class, so the evidence against the earlier code is
the original script. The growth is in `tests/known_bugs/test_stalls.py`.
