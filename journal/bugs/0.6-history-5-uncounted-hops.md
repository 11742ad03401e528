# history-5 (K44): submitted hops were neither saved nor refused

**Found by** the simulator, and shown on real processes by an independent check of a run's history.

**How it showed.** After a worker and its supervisor were killed together twice, the ledger had 105 saved and no refused hops of 161 submitted ones. The credit was right.

**Cause.** Only the memory of those two processes held a submission until a step resolved it.

**Fix.** The worker's disk has the header of each update, as evidence. In each new session, the worker sends those of earlier processes that the log has not resolved (`AbandonUpdate`), before its own updates.
The next round refuses them as stale. They are resolved by sequence like any submission, so none is counted twice, whichever supervisor knew them.
The message has no grants, and can only raise its sender's own count of refused hops.

**Not chosen.** Logging each submission would add thousands of entries to a step.

**Result.** The script now finds 158 submitted, 118 saved and 40 refused hops (one run).

**Cost.** One message for each such update. An update that was stored, but not yet sent at the crash, counts as refused too.

**Tests.** `test_each_submitted_hop_is_saved_or_refused_after_both_ends_of_its_session_have_crashed` and `test_hops_of_a_restarted_worker_are_counted_once_whenever_its_supervisor_crashes`.

**What remains.** If that worker never returns, nothing that survives knows of its submissions. `test_hops_of_a_worker_that_never_returns_are_counted_after_its_supervisor_has_crashed` is an expected failure.
