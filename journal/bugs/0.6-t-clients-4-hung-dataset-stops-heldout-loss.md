# t-clients-4: one dataset that hung stopped every held-out loss

**Found by** an independent test of the clients.

**How it showed.** With a further dataset on a frozen server or a blocked file, no loss was measured, and `admin finish` did not end.

**Cause.** The referee read every dataset on its one thread for evaluations, without a timeout.

**Fix.** Each further dataset is read on its own thread. After 20 s it counts as unreadable, and does so at once until a read in the background succeeds. The first dataset is read as before, since no loss is reported without it.

**Failed attempt.** With the timeout alone, the finish ended, but the script still saw no loss in 50 s: the referee idles for three times an evaluation's duration, and waited again after each late failure. The idle time now omits timeouts.

**Not chosen.** The supervisors' `BatchReader` also backs off after each error, which would leave a repaired dataset without a loss for longer.

**Cost.** A dataset whose first download takes over 20 s misses the evaluations until it is cached.

**Test.** `tests/data/test_hung_heldout_reads.py`.
