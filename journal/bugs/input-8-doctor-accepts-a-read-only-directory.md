# `doctor` accepted a directory that cannot be written

**Found by** an independent test of the volunteer's commands.

**How it showed.** On a read-only file system, `doctor` exited 0, and `join` failed at once.

**Cause.** The disk check read only the free space.

**Fix.** It also creates a temporary file, and fails with the system's reason.

**Cost.** None.

**Test.** `test_doctor_fails_a_directory_that_cannot_be_written` in `tests/volunteer/test_limits.py`.
