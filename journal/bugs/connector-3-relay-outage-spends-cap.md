# A relay outage cost a capped worker its month's traffic

**Found by** an independent test of the clients and connectors.

**How it showed.** A worker behind NAT that started while no relay answered used 15.3 of its monthly 16 MB on the first day, for no hop.

**Cause.** The first download may exceed a day's allowance, and ended only with the state `working` or `paused`. Since [user-5](user-5-doctor-ignores-relay.md), such a worker is `connecting`, although it follows every step.

**Fix.** The first download ends when the worker holds a step, whatever its state.

**Cost.** None. Such a worker still spends its allowance on following the run: 4 MB in that case, since a first download extends the session.

**Test.** `test_session_without_a_hop_ends_at_the_allowance` in `tests/volunteer/test_daily_allowance.py`.
