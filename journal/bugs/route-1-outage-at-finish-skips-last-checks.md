# An outage of the lab at a finish skipped the checks of the last updates (partly open)

**Found by** an independent test of the fix for a failover at a finish.

**How it showed.** The lab reached no worker when training ended. None of six nodes was checked, and 167 forged hops became final.

**Cause.** A supervisor opened those checks only for its members, and then settled at once.

**Fix.** A stage without members waits `heartbeat_timeout_s` + 5 s, and checks the workers that return.

**What remains.** A longer outage still skips the checks. An unlimited wait would block the finish of a stage whose workers have all drained; telling these apart was not attempted.

**Cost.** Such a finish takes that much longer.

**Test.** `tests/testbed/test_last_update_cases.py`, and the expected failure in `tests/known_bugs/test_outage_at_finish.py`.
