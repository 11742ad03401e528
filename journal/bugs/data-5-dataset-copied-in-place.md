# data-5: copying a dataset over itself killed the coordinator

**Found by.** An independent test of datasets and exports.

**How it showed.** A repeated `cp -a` truncated a mapped shard, and the coordinator died with SIGBUS. Bytes that changed
in place were trained on without an error.

**Cause.** `read_range` sliced a shared mapping of a file that the process does not own, and verified it only once.

**Fix.** When a shard's digest is verified, the source keeps a CRC-32 of each 4 KiB block. Each read is one `pread`
whose blocks must match. Otherwise the file is verified again, and refused until it is intact.

**Rejected or failed.** Comparing the file's size and modification time: it needs a second system call, and misses
damage that does not change them. Mapping a private copy: it would put local datasets on the log's disk too.

**Cost.** One system call for each sample, and 128 KiB of checksums for each open shard of 64 MiB.

**Test.** `tests/data/test_dataset_faults.py`: `test_shard_that_changes_in_place_is_refused_until_it_is_intact`.
