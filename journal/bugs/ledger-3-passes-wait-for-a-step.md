# Passed audits stayed out of the log while no step was saved

**Found by** an independent test of the ledger.

**How it showed.** A worker drained during `admin pause`. After a restart of the lab its passed audits were open again, and its escrow expired.

**Cause.** `OutcomeRecorder` let every pass wait for the next stage record.

**Fix.** A pass waits only while the run is saving, the step is at most two intervals old, and the subject is connected.

**Cost.** At most one more entry a second for each stage, while saving is stopped or a subject has left. Not measured.

**Test.** `tests/verification/test_pass_logging.py`, and `test_passes_during_a_pause_survive_a_restart_of_the_lab`.
