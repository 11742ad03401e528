# history-6: `admin resume` hid the alerts of the lab

**Found by.** An independent check of a recorded load against the promises.

**How it showed.** For 13 to 14 s after a resumption, a current status lacked the `coordinator` and `etcd` alerts of
processes that were down.

**Cause.** One time served two purposes: a pause reset it for the `saving` alert, and the lab's alerts took it for the
start of the process.

**Fix.** The time since the last pause is an observation of its own. In the same way, the 20 s of grace for a referee's
start, which hid a dead referee after each restart of a coordinator, now apply only before step 0.

**Cost.** None.

**Test.** `tests/dashboard/test_figures_after_events.py`: `test_resumption_does_not_hide_a_stopped_coordinator`. On
0.4.0 it fails for lack of the new field, so the real evidence is the original script.
