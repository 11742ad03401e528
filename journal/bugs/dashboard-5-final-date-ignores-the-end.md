# dashboard-5: the date for pending credit ignored the run's end

**Found by.** An independent test of the dashboard in a browser.

**How it showed.** In a run of 70 steps, pending credit was said to be "final at step 259232".

**Cause.** The explanation added `holding_steps` to the last work, although the settlement releases everything.

**Fix.** It names the run's last step if that is earlier.

**Cost.** None.

**Test.** `tests/dashboard/test_figures_after_events.py`:
`test_pending_credit_is_final_at_the_end_of_the_run_at_the_latest`.
