# A lab that was lost during its settlement could not be restored

**Found by** an independent test of the operator's tools.

**How it showed.** The restore refused, so the escrow stayed pending for good. It also refused a run that was paused at `total_steps`.

**Cause.** It refused from the last step on, but only `RunFinished` releases the escrow.

**Fix.** It refuses only a finished run. After the end of training it requests no rollback, and the new lab settles the credit.

**Cost.** None.

**Test.** `test_settlement_is_restored_without_a_further_step` in `tests/ledger/test_restored_payouts.py`, and `tests/ledger/test_restore_inputs.py`.
