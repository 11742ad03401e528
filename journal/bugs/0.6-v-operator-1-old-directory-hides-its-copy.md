# v-operator-1: after a move to a copy, the old directory hid the current one from a restore

**Found by** an independent review of the fix of u-operator-2, which caused it.

**How it showed.** Two of three coordinators moved to copies of their directories, and the old ones stayed beside them as `coordinator-N.old`. The lab saved further steps and stopped. Its restore found "1 of its 3 directories", called a current one old, and offered only a lossy restore.

**Cause.** The restore chose one directory for each coordinator by its key, before it compared any cursor. Both directories are original and have the same key, so the order of their names decided.

**Fix.** All directories with a coordinator's latest key are compared with the peers' cursors. The coordinator counts once if any remains.

**Cost.** None.

**Test.** `tests/cli/test_replaced_directories.py`.
