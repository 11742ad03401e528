# dashboard-6: "Last passed audit" led to a rollback that kept the cheater's work

**Found by.** An independent test of the dashboard in a browser.

**How it showed.** The flag of a cheater that began after step 11 showed "Last passed audit: step 15", and the manual
sent the operator to that line.

**Cause.** The step was the one that recorded the audit. Even the audited step would mislead, because an audit vouches
for one update.

**Fix.** The flag no longer shows that line. It names the latest step that precedes the node's first saved update by
more than `max_staleness`, since others can save its activations that much earlier.

**Cost.** The advice can discard honest work that the node did before it began to cheat, which the lab cannot tell
apart.

**Test.** `tests/dashboard/test_figures_after_events.py`: `test_flag_names_a_step_before_all_of_its_updates`.
