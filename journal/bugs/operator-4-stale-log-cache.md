# An old cache made commands answer from the former lab's log

**Found by** an independent test of the operator's tools.

**How it showed.** With the restored lab's `admin/` copied over the old one, `ledger export` and `admin backup` used the old lab's entries, and exited with 0.

**Cause.** The cache was compared with the live log only by its length. A directory of several archives was read from the longest.

**Fix.** A coordinator verifies the cache's position at every command, and a cache that is longer than the live log or differs from it is refused. It is not deleted,
since it may be the longest log that is left. The archives of a directory must be prefixes of the longest.

**Cost.** After such a restore, the operator moves one file away.

**Test.** `test_coordinator_with_an_old_disk_waits_for_the_referee_and_then_refuses` and `test_command_refuses_a_directory_with_two_histories`.
