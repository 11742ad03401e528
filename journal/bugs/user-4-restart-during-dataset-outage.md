# No coordinator or referee could restart while the first dataset's server was down

**Found by** an independent test of the clients and connectors.

**How it showed.** Both exited with "cannot read manifest.json", so a mix stopped although that dataset had weight 0.

**Cause.** The cache kept shards, but no manifest.

**Fix.** Each manifest of a URL is also kept, under a hash of that URL, and is used while the server fails. Its digest is still compared with the log's.
A local directory that is missing at a start remains an error that names it.

**Cost.** One small file for each manifest.

**Test.** `test_manifest_of_a_failing_server_is_read_from_the_cache_after_a_restart` in `tests/data/test_dataset_faults.py`.
