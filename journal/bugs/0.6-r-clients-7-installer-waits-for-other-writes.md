# The installer waited for the writes of other programs (r-clients-7)

**Found by** an independent review of the fixes for the clients.

**How it showed.** On a disk that other programs saturated, the installer stayed in `sync -f` for over 180 s. Its tests allow 60 and 120 s.

**Cause.** `sync -f` flushes the whole file system.

**Fix.** Only the tests changed: those of `install.sh` and of the lifecycle have a stub `sync`, since they cannot observe durability. `test_launch.py` keeps the real one.

**Failed attempt.** A sync of each of 2,927 files had not ended after 60 s on the same disk, so the installer keeps its one call, and is slow there.

**Test.** None; it needs a saturated disk.
