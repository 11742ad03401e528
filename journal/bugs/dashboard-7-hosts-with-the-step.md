# dashboard-7: "Hosts with the step" counted hosts that lacked it

**Found by.** An independent test of the dashboard in a browser.

**How it showed.** Three new workers that held the previous step counted as three hosts, while the run was stalled for
lack of the latest one.

**Cause.** The allowance for reports that are on their way was at least one step, however old the save was.

**Fix.** The allowance shrinks with the age of the save, and is zero after 3 s.

**Cost.** None.

**Test.** `tests/dashboard/test_figures_after_events.py`:
`test_hosts_with_the_previous_step_count_only_until_their_reports_are_due`.
