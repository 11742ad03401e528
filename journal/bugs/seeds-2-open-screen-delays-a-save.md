# An open screen delays a save until the screen's timeout (open)

**Found by** seed 9300607 of the outcome search.

**How it showed.** A silent screener held one save for 6.9 s instead of 2 s. Rule 3 says that cheaters cannot delay a save beyond its deadline.

**Cause.** An update at its last cutoff enters the round with its screen open, and the record waits for that screen. No deadline of the round ends the wait.
Only the screen's timeout does: two step intervals, at least 4.5 s, plus 3 s for the report. The round is then repeated, at most once in a step.

**What remains.** No fix was attempted. Saving the update at a deadline would save unscreened work, and omitting it would let a silent screener make an honest update stale.
A fix must give an overdue screen a second screener before the round omits the update.

**Test.** `test_open_screen_delays_no_record_beyond_the_round_timeout` in `tests/known_bugs/test_bounded_damage.py`.
