# The backup of one referee's directory failed with three referees

**Found by** an independent test of the operator's tools, as a lead from reading.

**How it showed.** `admin backup lab/referee`, the remedy for lost coordinators, exited with "holds no intact copy of stage 1".

**Cause.** Each of three referees stores only some stages. The command read one directory, and downloaded only if a coordinator named the sources.

**Fix.** `backup`, `export` and `restore` also read the referees' directories beside the given one. With admin credentials, the first two download from the log's referees if no coordinator answers. The error names the remedy.

**Cost.** None.

**Test.** `tests/ledger/test_restored_weights.py`. The download without coordinators was checked only on real processes.
