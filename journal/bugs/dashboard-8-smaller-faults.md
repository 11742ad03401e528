# dashboard-8: smaller faults of the dashboard (partly open)

**Found by.** An independent test of the dashboard in a browser.

**How it showed.** A coordinator's restart hid the alert for a dead referee for over 30 s, and credit details repeated
"0 credits expired". The Workers chart omits an outage and slopes to 0 after a finish, one divergence keeps the loss
axis wide, the end estimate lags a slowdown, and a slow stage is labelled as blocking the run.

**Cause.** The referee had 20 s of grace after every start of a coordinator, and notices without credit were listed. The
charts have one point a saved step, and the estimate averages a quarter of the run.

**Fix.** The first two are fixed, the first with [history-6](history-6-resume-hides-alerts.md). The others were not
reached.

**Cost.** None.

**Test.** The two fixes have no test of their own. `tests/known_bugs/test_data_and_status.py` has
expected failures for the end estimate and the Workers chart.
