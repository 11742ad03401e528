# An etcd member without its data forked the log

**Found by** an independent test of leads from a review of the code.

**How it showed.** A member restarted without `etcd/data`, and formed a quorum with one that had been down. Up to 20 indices and 4 steps got two contents.

**Cause.** `etcd.yaml` let the member bootstrap again under its old id, without its votes and entries.

**Fix.** Once its member has a write-ahead log, the coordinator replaces `initial-cluster` with a value that is no URL and names the remedy. etcd parses it only if it has
no data, and then exits. A fresh copy of the directory still has the old file, so the positions of durability-2 are the second defence.

**Failed attempt.** `initial-cluster-state: existing` alone. With its peers up, the member fetched the member list from them and rejoined under its old id.

**Cost.** A coordinator writes `etcd/etcd.yaml` once.

**Test.** `test_etcd_member_without_its_data_does_not_start`.
