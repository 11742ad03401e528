# `data prepare` trained on the deleted rows of a Delta table (t-clients-5)

**Found by** an independent test of the clients and connectors.

**How it showed.** A table of 1,800 rows gave 3,800 documents, with all 200 deleted ones.

**Cause.** `_delta_log` was skipped as metadata, although only it says which files belong to the table.

**Fix.** A table whose log has a removal, a deletion vector or a checkpoint of expired entries is refused, locally and in a bucket. Reading the table properly would be a new feature. A table that was vacuumed, or whose first entries have expired, is refused too, and its files can be passed as inputs.

**Test.** `tests/data/test_managed_directories.py`, with local directories.
