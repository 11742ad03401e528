# Concurrent syncs stored the same local weights repeatedly

**Found by** an independent review of [the concurrent syncs](evidence-2-slow-fsync-delays-passes.md), which caused it.

**How it showed.** In a unit test, concurrent passes each wrote their common weights.

**Cause.** A file omits only the blobs of files that are already synced.

**Fix.** A sync waits for the threads that are writing any of its blobs.

**Cost.** The first passes after a local update wait for another pass's sync before their own.

**Test.** `tests/worker/test_concurrent_syncs.py`.
