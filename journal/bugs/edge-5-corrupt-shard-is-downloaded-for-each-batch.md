# A corrupt shard was downloaded for each batch

**Found by** an independent test of the connectors.

**How it showed.** With one changed byte on the server, the coordinator downloaded that shard 903 times, or 15.1 GB, in 70 s.

**Cause.** The only backoff applied to a whole dataset, and each batch from another shard reset it.

**Fix.** A file with a wrong digest is read again only after as long as it has been corrupt, and at most a minute.

**Cost.** A repair takes up to a minute to be noticed.

**Test.** `tests/data/test_corrupt_downloads.py`.
