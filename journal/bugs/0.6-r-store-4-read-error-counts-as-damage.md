# Any read error of a directory counted as damage (r-store-4)

**Found by** a review of the fixes to the store.

**How it showed.** A backup with too few file descriptors, or a restore with `--yes` of a backup with one unreadable file, exited 0 without steps whose files were intact.

**Cause.** `read_object` reported every `OSError` as a damaged copy.

**Fix.** Only a missing file, a wrong checksum or `EIO` is damage. A copy reports any other error with its version, and the store is then unavailable for that key unless another copy has it.

**Rejected.** Raising the error in the directory, because one unreadable file would then block the scrub, its own replacement and the refill of a peer.

**Cost.** One more field in `ObjectCopy`.

**Test.** `test_only_a_lost_file_counts_as_damage` in `tests/store/test_damaged_directories.py`.
