# The outage of one of two relays removed its workers from their rounds

**Found by** an independent test of the core.

**How it showed.** Within 30 s of the outage, 4 of 8 workers, none behind NAT, were removed as `restarted`, and their tiles were omitted. In a repetition, one was also suspended from aggregation.

**Cause.** A worker's contact includes its relay, and the supervisor treated every changed contact as a restart.

**Fix.** The supervisor replaces the relay in the member's contact and keeps the session, behind NAT too. Another address or reachability still ends it.

**Cost.** None.

**Test.** `tests/coordinator/test_changed_contact.py`. On real processes, the same outage removed no worker and omitted no tile.
