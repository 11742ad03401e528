# A slow referee rejected every round of an honest minority

**Found by** an independent test of the fix of side-1, as a lead.

**How it showed.** In the simulator, three of a stage's seven replicas trained alone, and the referee's download took 1.5 times its timeout. It rejected their rounds, and three steps were not saved within 293 s.

**Cause.** The timeout was constant, and each repeated round has another update, so the download started anew.

**Fix.** After a rejection, the timeout is twice the duration of that attempt, up to 16 times the usual one. It stays until a majority prepares a step with work, or the leader changes.
It follows from the duration, and not from a count, so that colluders cannot raise it with false roots, which are rejected at once.

**Cost.** Colluders that withhold their update delay the first round after a partition by up to twice the previous attempt. The holders of a rejected round are still suspended from aggregating, which is unpaid.
A download that exceeds 16 timeouts still saves nothing until the partition ends, and `status` says why.

**Test.** `test_honest_minority_saves_although_the_download_exceeds_the_copy_timeout` in `tests/testbed/test_minority_roots.py`.
