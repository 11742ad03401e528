# A lagging supervisor refused honest hops as `unleased_batch`

**Found by** an independent test of the core.

**How it showed.** A supervisor that could not read the log for 4 s refused 637 fresh hops in four faults. They were never paid.

**Cause.** At the cutoff it resolved each update against its own log, which lacked the latest lease.

**Fix.** A fresh grant proves a lease, so such an update waits until the entry arrives or it is stale. A substitute's claim is granted likewise.

**Cost.** The update enters a later step. **Test.** `tests/coordinator/test_lagging_lease.py`; the substitute's claim has no test of its own.
