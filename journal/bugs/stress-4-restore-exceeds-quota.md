# A run whose log had outgrown etcd's quota could not be restored

**Found by** an independent stress test.

**How it showed.** The restored coordinators repeated "NOSPACE", and elected no leader.

**Cause.** They appended every entry since the run's creation to the new etcd.

**Fix.** The new log starts at the restored archive's position, in one transaction. An append therefore compares the value of the key `end`, and no longer its version.

**Cost.** None.

**Test.** `test_restored_log_starts_at_the_end_of_the_archive`.
