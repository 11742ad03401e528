# The shard cache of a mix filled a coordinator's disk

**Found by** an independent test of the clients and connectors.

**How it showed.** With two HTTP datasets on a disk of 206 MB, the coordinator held about 200 MB of deleted shards open, and saving stopped.

**Cause.** The datasets share one cache. One deleted the other's shards, but could close only its own files, so no space was freed.

**Fix.** An evicted shard is truncated, which frees its blocks whoever has it open. Its reader then fails a checksum, and fetches it again.

**Cost.** None.

**Test.** `test_evicted_shard_that_another_dataset_holds_open_frees_its_space` in `tests/data/test_dataset_faults.py`.
