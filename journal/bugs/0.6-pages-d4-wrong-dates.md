# pages-d4, -d9, -d10, -d12: wrong dates on the dashboard

**Found by** an independent test of the pages.

**How it showed.** Pending credit was dated weeks after the run's end. The end was too early after a stall, and known during a pause of `local`. Past stalls vanished when the interval grew.

**Cause.** Only `total_steps` capped that date. The backlog of a stall counted as a usual step. The scenario's end replaced every unknown one. The present interval judged all steps.

**Fix.** The credit's date is capped by the expected last step, and absent during a pause. The goodput and the expected last step select their steps with one function. Each point of the chart has its own interval.

**Cost.** One field of the state, so the first start replays the log.

**Test.** `tests/dashboard/test_figures_after_faults.py`.
