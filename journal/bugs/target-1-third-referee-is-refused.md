# No third referee could be added

**Found by** an independent test of the fix for stages without a referee, which caused it.

**How it showed.** With two healthy referees, `admin add-referee --index 2` said that no referee of stage 0 answers.

**Cause.** The probe accepted only an answer from a coordinator.

**Fix.** It expects the role of the probed node.

**Cost.** None.

**Test.** `tests/ledger/test_lab_probes.py`, and `tests/cli/test_referees.py` on real processes.
