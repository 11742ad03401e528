# A drain hangs after a running worker's directory is moved

**Found by** an independent test of the clients and connectors.

**How it showed.** `volunteer drain` had not returned after 75 s, and new evidence went to the old path.

**Cause.** The lock follows the inode, but the worker polls and recreates the old path.

**Fix.** Open. An attempt passed the original case, but failed four tests of the daily allowance, and was dropped.

**Test.** None.
