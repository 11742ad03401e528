# An interrupted `invite create` or `invite import` lost committed invites

**Found by** an independent test, as a lead from reading.

**How it showed.** In a test against a real coordinator, an import that was cancelled during the download of the log left its invites in the log, and no output file.

**Cause.** Each command updates the admin directory's copy of the log after its commit, and the first update downloads the whole log. The invites were shown only afterwards.

**Fix.** Both commands print or write the invites between the commit and that update.

**Cost.** None. An interruption during the commit itself can still leave invites whose tokens nobody has; `invite revoke` removes them.

**Test.** The last two tests of `tests/cli/test_log_cache.py`.
