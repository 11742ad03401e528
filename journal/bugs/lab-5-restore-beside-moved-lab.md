# A second restore succeeded while the first restored lab ran at new addresses

**Found by** an independent test of the operator's tools.

**How it showed.** Both labs had a leader, and the earlier one kept crediting work.

**Cause.** The restore probed only the coordinators of the backup.

**Fix.** It probes the coordinators that are named beside every copy of the log that it finds, and in the recorded outputs of earlier restores.

**Cost.** Up to 3 s for each former lab.

**Test.** `test_second_restore_is_refused_while_the_first_answers_at_a_new_address` in `tests/ledger/test_restored_payouts.py`.
