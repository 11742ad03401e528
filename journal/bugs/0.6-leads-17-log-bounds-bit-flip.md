# One flipped bit in log.sqlite stopped a lone coordinator (leads-17)

**Found by** a test of the design review's leads.

**How it showed.** The coordinator waited for good with "the store lacks entry 22", and advised a lossy restore.

**Cause.** The log trusted its row of bounds, and reported the entries that it lacked as compacted.

**Fix.** Each opening compares the bounds with the rows, and each entry with its digests. A damaged file is moved away, and the log continues from the store, which has every acknowledged entry.

**Cost.** A start hashes the entries that are not compacted, about 2,000 at most.

**Test.** `tests/storage/test_damaged_log.py`.

**Remains.** Damage that appears while the coordinator runs is repaired only by its next start.
