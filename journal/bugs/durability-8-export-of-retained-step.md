# `export --step` failed for early retained steps

**Found by** an independent test of durability.

**How it showed.** With 8-bit updates, the export of steps 5 to 7 of a live run failed with "none of 4 sources holds blob".

**Cause.** The download preferred the step's snapshot, which is smaller than its updates, and did not fall back when nobody served it.

**Fix.** That snapshot is optional.

**Cost.** None.

**Test.** `test_early_step_is_rebuilt_from_updates_if_nobody_serves_its_snapshot` in `tests/replication/test_damaged_files.py`.
