# A restored run that finished without a step could not be backed up

**Found by** an independent test of the operator's tools, as a lead from reading.

**How it showed.** `admin backup` and `export` found no copy of the log's last step.

**Cause.** That lab has only the restored step, and the end of training forgot which one that is.

**Fix.** The state keeps that number, and both commands use it.

**Cost.** None.

**Test.** `tests/ledger/test_restored_weights.py`.
