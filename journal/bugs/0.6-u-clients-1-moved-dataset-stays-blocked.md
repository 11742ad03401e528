# A dataset that hung stayed blocked at its new location

**Found by** an independent test of the clients and connectors (u-clients-1).

**How it showed.** A further dataset's read blocked, as on a hard NFS mount. The operator followed the alert and named a copy with `admin update`. A minute later the copy was still neither trained on nor measured, and both alerts blamed it.

**Cause.** `BatchReader` and `HeldoutReader` have one thread and one blocked state for each dataset index. Both waited for the read at the former location.

**Fix.** A dataset whose location has changed gets a new thread and state, and its deferred batches return to the pool.

**Cost.** Each move away from a hung read leaves one blocked thread.

**Test.** `tests/data/test_moved_hung_dataset.py`. Without the fix it fails for lack of the new parameter; the reproduction on a real lab failed three times before the fix, and passed after it.

**What remains.** The first dataset moves only with a restart. By reading, an exit still waits for a blocked thread, so such a process needs SIGKILL.
