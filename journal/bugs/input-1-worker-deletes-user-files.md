# A worker deleted the user's own `stage-N` directory

**Found by** an independent test of the volunteer's commands.

**How it showed.** `join --directory DIR` deleted `DIR/stage-N/`, with all its files, two steps after the start and without a message.

**Cause.** The worker took every such directory for a stage that it had been moved from, and deleted it recursively. It deleted the old segments of its own stage in the same way.

**Fix.** Both delete only files with a blob's name, and then the directories that are empty.

**Cost.** None. An empty directory of the user under `stage-N/` is still removed.

**Test.** `tests/worker/test_foreign_files.py`.
