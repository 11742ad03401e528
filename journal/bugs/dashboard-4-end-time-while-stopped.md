# dashboard-4: an end time was given while nothing ran

**Found by.** An independent test of the dashboard in a browser.

**How it showed.** Before step 0 and in a pause or a stall, both views said when the run would end.

**Cause.** The estimate did not depend on whether steps were being saved.

**Fix.** `estimated_end_unix_time` is null unless the run is saving or has ended, and the page and `status` say that the
end is unknown.

**Cost.** None.

**Test.** `tests/dashboard/test_figures_after_events.py`: `test_end_time_is_unknown_while_no_step_is_saved`, and
`test_paused_run_shows_no_end_time` in a browser.
