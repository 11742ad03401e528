# K38: a clean drain could leave with an open check

**Found by** the fix of [an earlier bug](release-2-drain-leaves-with-an-open-check.md), which left this case.

**How it showed.** A worker drained with "0 audits open", and its credit was held until it returned.

**Cause.** The worker alone decided that it had no check, and the announcement of one could be on its way.

**Fix.** The supervisor decides. It refuses the `Leave` of a draining worker that has a check, and the drain continues until its usual timeout. A check that is drawn after the `Leave` is postponed, and holds nothing.

**Not chosen.** Postponing the checks that were unannounced at a `Leave`: a forger would leave on each announcement.

**Cost.** `Leave` has a field and a reply.

**Test.** `test_drain_answers_a_check_whose_announcement_it_has_not_received` in `tests/testbed/test_drain_cases.py`.

**What remains.** A screener's alarm after the departure still holds the credit, and so does a check that a moved worker's former supervisor logs after it has left. Starting the worker again releases it.
