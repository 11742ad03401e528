# `data prepare` accepted an interrupted `hf download` (t-clients-1)

**Found by** an independent test of the clients and connectors.

**How it showed.** It exited 0 with 2,000 of 4,000 documents, for a `--local-dir` and for the cache.

**Cause.** The client keeps its partial files under `.cache` and `blobs`, which the listing skips before it looks for unfinished files.

**Fix.** A directory, or one above it, is refused if the client has begun a file that never arrived. A leftover of a completed retry is accepted. The listing of the repository cannot decide it, since a subset may be intended, so a download that is stopped between two files, or by Ctrl-C in the cache, leaves no trace and is still accepted.

**Test.** `tests/data/test_managed_directories.py`. `test_hub_cache_gives_one_revision` had planted an unfinished blob and expected success; its leftover now belongs to a finished one.
