# A coordinator without its files voted (leads-2)

**Found by** a test of the design review's leads.

**How it showed.** A coordinator that had lost `store/objects`, but not its index, formed a majority without a refill or an alert. The next lost disk lost saved steps.

**Cause.** Only a read or the scrub noticed a missing file.

**Fix.** Each opening compares the index with the names of the files. The node asks each peer for the missing ones before that peer counts towards its vote, and the alert `store` names those that remain.
The repair also covers all damaged keys, where 1,000 irreparable ones used to block the rest.

**Rejected.** Marking such a directory as incomplete. A crash in a deletion also leaves a row without a file, and that coordinator would then need every peer.
Its index is still right, so it never denies an object that it lacks.

**Cost.** A slower start; see [the design](../store-index.md).

**Test.** `test_copy_without_its_files_refills_before_it_votes` in `tests/store/test_damaged_directories.py`.
