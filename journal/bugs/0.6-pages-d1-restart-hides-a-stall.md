# pages-d1, -d3, -d6: a stall or a dead referee was hidden

**Found by** an independent test of the pages.

**How it showed.** After a coordinator's restart, a stalled run had its old goodput and end for three step intervals. A dead referee was blamed on the stages, and raised no alert after the finish although credit waited for it.

**Cause.** The time since the last save was capped by the coordinator's own running time, and also by the time since a pause, which began with the process. The stages' alerts came first, and a finished run had none.

**Fix.** The figures follow the log at once; the running time counts only after a pause or a rollback, whose time the log lacks. The alert waits 15 s for the stages' reports. If no referee answers and nothing was saved meanwhile, that alert is first, and no stage is marked. A finished run keeps the alerts of the lab's processes while audits are open.

**Not kept.** A goodput of 0 as soon as the referees are silent: the public page would show that fault before any save is due, which `test_browser.py` forbids.

**Cost.** A lab that returns from an outage has the `saving` alert until its first step.

**Test.** `tests/dashboard/test_figures_after_faults.py`.
