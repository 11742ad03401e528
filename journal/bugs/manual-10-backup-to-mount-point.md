# A backup into a mount point filled the parent's disk and failed

**Found by** an independent test of the manual.

**How it showed.** The command wrote a sibling directory, and could not rename it onto the mount point. With `.`, the shell was left in a deleted
directory. A hangup left the sibling behind, with keys or weights.

**Cause.** `create_output_directory` always replaced the path, used a random name, and cleaned up only after exceptions.

**Fix.** An existing directory is filled from a hidden subdirectory. The staging name is fixed and locked, so the next command deletes what a killed
one left. SIGHUP and SIGTERM clean up.

**Cost.** An existing directory is filled by several renames instead of one. A crash between them leaves a part, which the next command refuses.

**Test.** `tests/operations/test_output_directory.py`.
