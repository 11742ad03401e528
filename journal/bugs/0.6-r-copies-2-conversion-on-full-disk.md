# r-copies-2: an upgraded coordinator exited at each start on a disk without a free block

**Found by** an independent review of the fix of store-1, which had introduced it.

**How it showed.** "Cannot open the store index: database or disk is full". 0.6.0 stayed up on that disk.

**Cause.** The opening added two columns to the index, which needs a write.

**Fix.** If that fails, the index stays at version 1, which every read supports, and the next write converts it. The conversion reads the version again in its transaction, since another process may have been first. The archive and the ordered log cannot be read unconverted, and are unchanged since 0.6.0.

**Cost.** None.

**Test.** `test_index_of_version_1_opens_on_a_full_disk_and_is_converted_by_the_first_write` in `tests/store/test_damaged_directories.py`.
