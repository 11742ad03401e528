# A shard whose transfer broke was downloaded for each batch

**Found by** an independent test of the fix of edge-5.

**How it showed.** A server that closed the connection at 90% of one shard sent it 349 times in about 40 s.

**Cause.** The backoff applied only to a wrong digest.

**Fix.** It applies to every failure after the file was opened, including a cache that cannot store it. A server that refuses the request is still retried within 5 s.

**Cost.** A repair takes up to a minute to be noticed.

**Test.** `tests/data/test_corrupt_downloads.py`.
