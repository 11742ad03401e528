# dashboard-1: the ended page of `swarmpipe local` showed old figures as final

**Found by.** An independent test of the dashboard in a browser.

**How it showed.** After `admin finish`, the page said "ended" with 0 final and 299 pending credits, where the ledger
had 299 and 0.

**Cause.** The launcher relabelled the last status that the page had polled.

**Fix.** The launcher reads the final status from the stored log, after it has ended the coordinators.

**Cost.** The final page lists no workers, like `status` of a stored run.

**Test.** `tests/dashboard/test_figures_after_events.py`: `test_ended_local_run_shows_the_figures_of_its_log`.
