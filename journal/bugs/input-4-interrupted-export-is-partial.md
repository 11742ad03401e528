# An interrupted export leaves a partial model

**Found by** an independent test of the clients and connectors.

**How it showed.** After SIGINT during the final renames, only `tokenizer.json` remained, and the repeated command refused the directory.

**Cause.** Completed renames are not undone.

**Fix.** The export records the names that it is about to move. Unless `config.json`, the last, has moved, one function deletes the moved files: after an error or a
signal, and at the start of the next export after a kill. Renaming one directory was rejected, because the output may be a mount point or hold the user's other files.

**Test.** `test_export_that_ends_during_its_renames_can_be_repeated`, at each rename.
