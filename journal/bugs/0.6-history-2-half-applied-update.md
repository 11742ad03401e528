# `admin update` applied half of a file (history-2)

**Found by** an independent check of the record of all clients' requests.

**How it showed.** A cut during the command changed `total_tokens` but not `name`, and the error implied that nothing had changed.

**Cause.** The keys of the run and those of the lab were two commands.

**Fix.** `SettingsChanged` carries the change of the lab settings, so one entry has both. A change of only the lab settings keeps its own entry, since it is allowed after the end of training.

**Test.** `tests/cli/test_partial_update.py::test_update_is_one_entry_and_keeps_a_webhook_that_the_file_omits`.
