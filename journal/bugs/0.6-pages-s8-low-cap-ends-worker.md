# The page accepted a memory cap that ended the worker

**Found by** an independent test of the pages (pages-s8).

**How it showed.** 0.05 GB was saved, the worker exited, and the page did not say how to start it again.

**Cause.** The page knew nothing of the run's needs.

**Fix.** The worker records them in `min_caps.json`, and the page refuses a lower memory or disk cap with the need. For a stopped worker, the page and `volunteer status` name the command that starts it.

**Cost.** One small file at each session.

**Tests.** `test_caps_of_the_page_survive_another_tab_a_restart_and_a_refused_join`, in Chromium.

**What remains.** Until a worker has reached the run once, the page cannot check a cap.
