# u-operator-2: a replaced directory counted towards a restore's majority

**Found by** an independent test of the operator's tools.

**How it showed.** Coordinator 0 lost its etcd data and was replaced, and its old directory stayed beside the new one. When that machine was cut off, a restore there had "every entry" up to step 15, and "fenced" the old lab, which had saved step 23 and went on. The old directory beside a stopped coordinator 1 did the same.

**Cause.** The restore counted every directory on which a coordinator had run.

**Fix.** Each coordinator counts once, by the directory with its latest key. A directory does not count if it lacks the row up to which another one has copied that coordinator's changes, as in the running store.

**Rejected.** A log entry for a replacement needs a new format, and misses an old image of one disk.

**Cost.** A directory that stopped before a peer's replacement also discounts the new directory. That can make a restore of a bare majority lossy until most coordinators are started.

**Test.** `tests/cli/test_replaced_directories.py`.

**What remains.** By reading: a peer that stops within about a second of its first contact with the replacement has no such row. `check` still counts two directories of one coordinator when it chooses between a violation and `NOT VERIFIED`.
