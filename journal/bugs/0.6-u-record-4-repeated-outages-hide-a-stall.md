# Repeated losses of the log hid a stall (u-record-4)

**Found by** an independent check of clients' records under faults.

**How it showed.** With [very slow disks](0.6-u-record-3-slow-lab-disks-stop-saving.md), the coordinators lost the log about every 10 s. From one to two minutes after the last step, 18 of 28 replies of `status` had no alert, and none had `saving`.

**Cause.** After an outage, the alerts wait 15 s for the stages' reports. Each further outage restarted that wait.

**Fix.** Only the first outage after a saved step starts it. In the same run, all 12 replies then had `saving` or `quorum`.

**Cost.** After a second outage without a step between the two, an alert can name an outdated cause until the next reports arrive.

A process that starts still waits those 15 s, as `test_figures_after_faults.py` requires.

**Test.** `test_alerts_wait_after_a_further_loss_of_the_log_only_if_a_step_was_saved_since` in `tests/operations/test_status_freshness.py`.
