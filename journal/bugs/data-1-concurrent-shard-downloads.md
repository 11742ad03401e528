# data-1: concurrent downloads of a shard killed the coordinator

**Found by.** An independent test of datasets and exports.

**How it showed.** With an HTTP dataset and several first-stage workers, the coordinator died with SIGBUS, or kept a
short mapping whose reads all failed.

**Cause.** Each lease request had its own thread, nothing serialized the misses of the cache, and `write_bytes`
truncated a file that another thread had mapped.

**Fix.** A lock serializes a source's reads, a download is renamed into the cache, and nothing is mapped. The twin in
`SampleOrder.convert_index`, which compared two orders by identity although two threads can create equal ones, now
compares their sequence lengths.

**Cost.** A dataset downloads one shard at a time.

**Test.** `tests/data/test_dataset_faults.py`: `test_concurrent_reads_download_a_shard_once` and
`test_position_is_kept_between_equal_orders_that_two_threads_created`.
