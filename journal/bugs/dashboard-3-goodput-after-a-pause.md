# dashboard-3: goodput was 8 times too low after a pause

**Found by.** An independent test of the dashboard in a browser.

**How it showed.** After a pause of 60 to 100 s, the status showed 5,196 instead of about 40,000 tokens a second for 8
steps, and an alert blamed the workers.

**Cause.** The window of 8 steps included the pause.

**Fix.** The window restarts after a gap that counts as a stall. Consecutive stalls still count, so a run that has
really become slow keeps its alert.

**Cost.** The step that ends a gap has no point of its own. A pause below the limit of a stall, three intervals or 15 s,
still lowers the figure.

**Test.** `tests/dashboard/test_figures_after_events.py`: `test_goodput_after_a_pause_excludes_the_pause`.
