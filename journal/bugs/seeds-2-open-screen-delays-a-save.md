# An open screen delayed a save until the screen's timeout

**Found by** seed 9300607 of the outcome search.

**How it showed.** A silent screener held one save for 6.9 s instead of 2 s. Rule 3 says that cheaters cannot delay a save beyond its deadline.

**Cause.** An update at its last cutoff enters the round with its screen open, and the record waited for that screen. Only the screen's timeout ended the wait: two step intervals, at least 4.5 s, plus 3 s for the report.

**Fix.** A late screen that a cutoff needs gets a concurrent second screener, the referee if possible. Either pass releases the update, and an alarm of either still counts.
The record waits only until the round's timeout, and the round is then repeated without the update. The [delay budget](damage-2-open-suspicion-blocks-later-updates.md) limits how often a subject can cause that.

**Cost.** The referee runs one more screen for each such update. An update that neither screener has passed by the round's timeout becomes stale.

**Test.** `test_silent_screener_delays_no_save`, `test_open_screen_delays_no_record_beyond_the_round_timeout` and their neighbours in `tests/coordinator/test_open_screens.py`.
