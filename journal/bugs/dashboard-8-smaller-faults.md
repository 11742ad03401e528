# dashboard-8: smaller faults of the dashboard (partly open)

**Found by.** An independent test of the dashboard in a browser.

**How it showed.** A coordinator's restart hid the alert for a dead referee for over 30 s, and credit details repeated
"0 credits expired". The Workers chart omitted an outage and sloped to 0 after a finish, one divergence kept the loss
axis wide, the end estimate lagged a slowdown, and a slow stage was labelled as blocking the run.

**Cause.** The referee had 20 s of grace after every start of a coordinator, and notices without credit were listed. The
charts joined the points of all saved steps, the estimate averaged a quarter of the run, and every alert that named a stage marked it as blocking.

**Fix.** The first is fixed with [history-6](history-6-resume-hides-alerts.md), and notices without credit are omitted. The Workers chart has no
line across a stall or after the end. The loss axis ignores the steps that a rollback abandoned. The estimate takes the slower of the latest steps and
the latest quarter; the latest steps alone would make the end of a long run swing in both directions each day. The alert `goodput` marks no stage as blocking.

**What remains.** Only a save records the number of workers, so the chart shows an outage as a gap, without its depth.

**Cost.** After a speedup, the estimate is late for up to a quarter of the run, as before.

**Test.** `test_end_estimate_follows_a_slowdown`, `test_throttled_stage_and_collapsed_goodput_are_alerts`, and in a browser
`test_loss_axis_excludes_the_steps_that_a_rollback_abandoned` and `test_worker_chart_has_no_line_across_a_stall`. The first two fixes have no test of their own.
`tests/known_bugs/test_data_and_status.py` shows the rest.
