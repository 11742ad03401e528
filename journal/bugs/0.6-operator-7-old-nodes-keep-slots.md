# operator-7: after a restore without the authority, open checks kept machine slots for good

**Found by** an independent test of the operator's tools.

**How it showed.** A volunteer with a limit of one machine was refused after the restore, even after a compensation. The restore had not mentioned 420 held credits.

**Cause.** A node with an open check always counted, although the old nodes can never connect again. The checks that a lossy restore detaches did the same.

**Fix.** Neither kind of check counts against the limit. The restore reports the held credit and the command that pays it. The ledger is unchanged.

**Cost.** A cheater whose check was open at such a restore gets its slot back. Its credit stays held.

**Test.** `test_check_that_a_restore_has_made_unanswerable_keeps_no_slot` in `tests/ledger/test_machine_limit.py`, and `test_restore_without_the_authority_reports_held_credit` in `tests/cli/test_restore_proof.py`.
