# A drain hangs after a running worker's directory is moved

**Found by** an independent test of the clients and connectors.

**How it showed.** `volunteer drain` had not returned after 75 s, and new evidence went to the old path.

**Cause.** The lock follows the inode, but the worker polls and recreates the old path.

**Fix.** Twice a second, the worker compares its locked file with the one at its path, and exits with the cause if they differ. It does not drain, since it could not
find its evidence. An earlier attempt failed four tests that run a worker without the lock.

**Test.** `tests/volunteer/test_moved_directory.py`.
