# client-10: the cache of an HTTP dataset filled the coordinator's disk

**Found by.** An independent test of the clients and connectors.

**How it showed.** With 134 MB free and a dataset of 200 MB, the cache took the whole disk, and no step was saved after
step 0.

**Cause.** `_trim_cache` counted files only, and ran after the write.

**Fix.** It runs before the write, and deletes the oldest shards until the cache leaves as much free as it takes. A
deleted shard is closed, so that its blocks are freed.

**Cost.** On a small disk, shards are downloaded more than once.

**Test.** `tests/data/test_dataset_faults.py`: `test_cache_leaves_as_much_free_space_as_it_takes`.
