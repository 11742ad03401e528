# `export --step` of a skipped number ended in a traceback

**Found by** an independent test of the operator's tools.

**How it showed.** `StopIteration`.

**Cause.** The search assumed that every number below the latest step was saved.

**Fix.** It names the next saved step in an error.

**Cost.** None.

**Test.** `test_export_of_a_skipped_step_is_refused` in `tests/ledger/test_restore_inputs.py`.
