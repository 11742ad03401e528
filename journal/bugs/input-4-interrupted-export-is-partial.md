# An interrupted export leaves a partial model

**Found by** an independent test of the clients and connectors.

**How it showed.** After SIGINT during the final renames, only `tokenizer.json` remained, and the repeated command refused the directory.

**Cause.** Completed renames are not undone.

**Fix.** Open. A draft that undid them passed the original case. It is not merged, since it had neither a full test run nor an independent test.

**Test.** None.
