# A rebuilt index omitted an unreadable directory (leads-19)

**Found by** a test of the design review's leads.

**How it showed.** After the permissions were repaired, a saved step stayed "not retained", although its files were on the disk.

**Cause.** `os.walk` ignores errors, and no later start looked at the files.

**Fix.** A rebuild fails with the directory's name, and keeps no partial index. Each opening also indexes the intact files whose keys the index has never seen, which repairs an old index and one that 0.6.0 left partial.

**Cost.** A slower start; see [the design](../store-index.md).

**Test.** `test_no_index_is_built_while_a_directory_is_unreadable` and `test_old_index_gains_the_later_files` in `tests/store/test_damaged_directories.py`.
