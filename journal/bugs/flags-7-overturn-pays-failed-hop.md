# An overturn paid the hop whose check had failed

**Found by** an independent test of flags.

**How it showed.** After the check of one pass had flagged a node, `admin overturn` and the finish made that hop final.

**Cause.** An overturn kept only those updates void whose own checks were open in the log. The check of a pass names no update, and may not be in the
log at all.

**Fix.** The supervisor looks up the update that contains the pass, and sends its sequence with the assignment. The referee copies it into the `Flag`,
and the ledger treats that update as dismissed.

**Cost.** Format: a field in `Flag` and in a check's origin. The other hops of that update become `unverified` too.

**Test.** `test_update_whose_pass_failed_stays_void_after_an_overturn` in `tests/coordinator/test_overturn.py`.
