# The only coordinator hung after its archive lost its end

**Found by** an independent test of durability.

**How it showed.** With `archive.sqlite-wal` truncated, it repeated "no coordinator answered GetBlobs", although the referee had every record.

**Cause.** Only coordinators served entries and stage records.

**Fix.** Every process with an archive serves it, and referees are among a coordinator's sources. If nobody has a record, the message names `admin restore`.

**Cost.** None.

**Test.** `test_coordinator_copies_its_lost_archive_from_the_referee`.
