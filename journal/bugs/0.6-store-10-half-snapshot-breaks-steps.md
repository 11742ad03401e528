# Half of a released snapshot made retained steps unreadable (store-10)

**Found by** an independent test of the store.

**How it showed.** A referee woke in the middle of an upload, and put part 0 of a snapshot that retention had deleted. Each export of the steps after it failed.

**Cause.** `load_step` took the latest listed snapshot as its base, and had no other choice.

**Fix.** `fetch_history` excludes each file that proves to be incomplete, damaged or absent, and traces the step again.

**Cost.** The download of the excluded file's parts.

**Test.** `test_previous_snapshot_replaces_one_that_proves_unreadable` in `tests/replication/test_stored_steps.py`.
