# leads-13: after an overturn, the worker exited at every start and asked for a forfeit

**Found by** an independent test of the leads of other reports.

**How it showed.** In 5 of about 23 overturns, each start ended with "lacks the evidence of an open audit", and all restored credit was held.

**Cause.** That of pay-1, for the check of the node's last contribution. The worker could not recompute the false update behind it. The rule that exempts work from before an overturned flag knew only updates and passes.

**Fix.** That of pay-1. A contribution of the flag's own round also gets no check if the overturn precedes its sample.

**Cost.** None.

**Tests.** The cases with contributions and tiles in `tests/coordinator/test_overturn.py`.
