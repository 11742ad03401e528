# A full disk cost a capped worker its month's traffic

**Found by** an independent test of the clients and connectors.

**How it showed.** A worker that started on a full disk repeated its download until it had used 18.8 of its monthly 20 MB on the first day, for no hop.

**Cause.** A first download extends a session beyond the day's allowance, and all traffic before the first stored step counted as that download.

**Fix.** At most the size of one download counts, so the session ends after 20 times that size or the allowance, whichever is more.

That still let a cap below 20 downloads be used up. A session that has no step after the bytes of two downloads now gets no extension, so it spends 10% of such a cap.

**Cost.** None.

**Test.** `test_session_without_a_hop_ends_at_the_allowance[downloading]` in `tests/volunteer/test_daily_allowance.py`.
