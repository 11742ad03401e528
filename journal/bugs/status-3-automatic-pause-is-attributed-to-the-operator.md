# A worker attributed every pause to the operator

**Found by** an independent test of the clients, once.

**How it showed.** Workers showed `paused by the operator` although nobody had run `admin pause`, probably in a pause for divergence.

**Cause.** The text was used for every pause that the volunteer had not requested.

**Fix.** The text is `paused by the lab`.

**Cost.** None.

**Test.** The journey in `tests/cli/test_volunteer_journey.py` waits for the text, after `admin pause`.
