# A slow etcd raised `etcd` and `quorum` alerts

**Found by** an independent check of recorded requests.

**How it showed.** On an overloaded machine, both alerts appeared without a fault.

**Cause.** Each poll of a member had 2 s for a new TLS connection and a read. One read of over 3 s for `status`, or a pause of the coordinator itself, counted as a lost quorum.

**Fix.** Polls keep their connection, and only errors or 6 s of silence count. The `quorum` alert needs both a failed read for this status and 4 s without any other. Longer delays cannot be told from an outage, so its text names both.

**Cost.** None.

**Test.** `tests/operations/test_status_freshness.py`.
