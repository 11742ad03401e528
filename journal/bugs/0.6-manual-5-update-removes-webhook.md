# `admin update` turned `alert_webhook` off if the file omitted it (manual-5)

**Found by** an independent test of the manual.

**How it showed.** An update from a copy of the run file without the secret URL printed "Changed alert_webhook.", and no alert was posted again.

**Cause.** An absent key was read as an empty one.

**Fix.** An absent key keeps its value, like every other key of `[run]`. An empty one removes it, and the command then prints "Removed".

**Test.** `tests/cli/test_partial_update.py::test_update_is_one_entry_and_keeps_a_webhook_that_the_file_omits`.
