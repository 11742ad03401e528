# volunteer-3: a worker without a hop spent the whole month's cap

**Found by.** An independent test of the volunteer's client.

**How it showed.** A worker that started paused used the month's cap on the period's first day, with 0 hops.

**Cause.** A session may exceed the day's share until its first download is 5% of its traffic, and everything before the
first hop counted as that download.

**Fix.** The download ends when the worker first holds a step, and a paused session is not extended. The count is also
updated before the decision, so a session no longer ends in its first download.

**Cost.** None.

**Test.** `tests/volunteer/test_daily_allowance.py`.
