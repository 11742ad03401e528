# `admin update` refused a valid file that omitted a key

**Found by** an independent test of the operator's tools, as a lead from reading.

**How it showed.** A file with only `decay_start_step` was refused, although the run had a larger `total_steps`.

**Cause.** The command validated the file with the defaults of omitted keys. The parser could use stored values, but only a test passed them.

**Fix.** The command fetches the run's settings first. It therefore no longer opens `initial_weights` either.

**Cost.** None.

**Test.** `tests/cli/test_partial_update.py`.
