# After a restore, a timely appeal did not retain its evidence

**Found by** an independent test of the operator's tools, as a lead from reading.

**How it showed.** The flag stopped being contestable although its appeal was open.

**Cause.** The skipped step numbers counted as time between the flag and the appeal.

**Fix.** Only saved steps count.

**Cost.** None.

**Test.** `tests/ledger/test_restored_weights.py`.
