# `total_steps = 2**64` ended `admin update` in a traceback

**Found by** an independent test of the operator's tools.

**How it showed.** An `OverflowError`, without an effect on the run.

**Cause.** The log cannot encode that integer.

**Fix.** A run file with an integer beyond 64 bits is refused.

**Cost.** None.

**Test.** `tests/cli/test_partial_update.py`.
