# A drain missed a worker that was starting

**Found by** an independent test of the clients and connectors.

**How it showed.** 0.1 s after `join`, `volunteer drain` found no worker and exited 0 in three of four attempts. The worker then worked.

**Cause.** `join` locks its directory only after its imports, and then deleted any request.

**Fix.** A request holds the start time of its command. A worker keeps one that is later than its own start. `drain` does not wait for such a worker, which exits without working. Locking earlier was not tried, since it would only narrow the window.

**Cost.** None.

**Test.** `tests/volunteer/test_early_drain.py`.
