# The public dashboard revealed a lagging referee

**Found by** an independent test of the clients.

**How it showed.** While the referee reached no worker, every stage was shown as blocking the run, although steps were saved. The public page thus told cheaters of the referee's state.

**Cause.** A stage was blocking if any alert but `goodput` named it.

**Fix.** Only a `saving` alert makes a stage blocking.

**Cost.** None.

**Test.** `tests/dashboard/test_blocking_stages.py`.
