# A full disk cost a capped worker its month's traffic

**Found by** an independent test of the clients and connectors.

**How it showed.** A worker that started on a full disk repeated its download until it had used 18.8 of its monthly 20 MB on the first day, for no hop.

**Cause.** A first download extends a session beyond the day's allowance, and all traffic before the first stored step counted as that download.

**Fix.** At most the size of one download counts, so the session ends after 20 times that size or the allowance, whichever is more.

**Cost.** None. A cap below 20 downloads can still be used up.

**Test.** `test_session_without_a_hop_ends_at_the_allowance[downloading]` in `tests/volunteer/test_daily_allowance.py`.
What remains is an expected failure in `tests/known_bugs/test_traffic_caps.py`.
