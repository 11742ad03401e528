# client-10: the cache of an HTTP dataset filled the coordinator's disk

**Found by.** An independent test of the clients and connectors.

**How it showed.** With 134 MB free and a dataset of 200 MB, the cache took the whole disk, and no step was saved after
step 0.

**Cause.** `_trim_cache` counted files only, and ran after the write.

**Fix.** It runs before the write, and deletes the oldest shards until the cache takes at most 80% of the space
that is free or cached. A deleted shard is closed, so that its blocks are freed.

**Rejected or failed.** A limit of half the space. An independent test found that a dataset of 100 MB with 160 MB free
then earned 15 credits in 40 s, against 1,055 in 0.4.0: every batch samples the whole shuffle window, so shards were
deleted and downloaded without end. A fixed reserve would be too large for a small disk, or too small for a long log.

**Cost.** That slowdown remains where a shuffle window exceeds 80% of the space. The alert `dataset` advises freeing some.

**Test.** `tests/data/test_dataset_faults.py`: `test_cache_leaves_a_fifth_of_the_space_free`.
