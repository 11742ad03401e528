# A false accuser could keep the settlement open

**Found by** an independent test of the fix of accuser-1, which caused it.

**How it showed.** An accuser never served its copy, and registered again every 8 s. `admin finish` still waited after 240 s.

**Cause.** A check waits until the referee has tried each accuser, and a new session reset that accuser's failures.

**Fix.** The failures last as long as the check, and an upload gets three extensions.

**Cost.** None.

**Test.** `test_accuser_cannot_keep_a_check_open_by_reconnecting_or_by_an_endless_upload` in `tests/verification/test_routine_checks.py`.
