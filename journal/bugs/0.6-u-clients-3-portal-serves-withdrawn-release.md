# A portal on a full disk kept serving a withdrawn release

**Found by** an independent test of the clients and connectors (u-clients-3).

**How it showed.** `admin release` reported the withdrawal, but the portal went on serving the withdrawn build to installers and workers, and repeated its download every 2 s.

**Cause.** It replaced its index and deleted the former builds only after it had copied the new ones.

**Fix.** If the copy of a new release fails, the portal stops serving the former one and deletes it, which usually makes room. After a further failure of the disk or the hash, it retries once a minute.
The first fix covered only errors of the disk, so the withdrawn build stayed if the lab stopped during the copy, or the store's build was damaged.

**Rejected.** Serving the new metadata without its builds would spend each worker's four downloads of the day.

**Cost.** Until the copy succeeds, nobody can install, and workers keep their builds.

**Test.** `tests/portal/test_full_portal_disk.py`.

**What remains.** Only the portal's log reports the failure. A portal that has not read the new index, as during an outage, cannot know of the withdrawal.
