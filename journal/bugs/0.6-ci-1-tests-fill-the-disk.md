# ci-1: the tests filled the disk

**Found by** a CI run, in which 238 tests failed with "No space left on device". The same commit had passed in a fresh clone.

**Cause.** pytest keeps the directory of every test for three runs. The unit tests left 6.9 GB and the swarm tests 8.6 GB (measured).
The disk also still held those of the preceding run, and 20 GB from a reproduction that a timeout had killed before its cleanup.

**Fix.** `tmp_path_retention_policy = "failed"` deletes the directory of a test as soon as it has passed.

**Test.** None. The peak is measured around a whole run of `.ci/run`.
