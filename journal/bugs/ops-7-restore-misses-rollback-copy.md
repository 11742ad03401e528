# A restore missed an intact copy of a rollback's weights

**Found by** an independent test of the operator's tools.

**How it showed.** The target had left the retention, but the step that copied it had not. The restore offered only the discarded weights.

**Cause.** It searched by step number.

**Fix.** It tries every saved step with the same weights.

**Cost.** One replay of the log for each step that it tries; not measured.

**Test.** `test_restore_uses_the_step_that_copied_the_rollback_target` in `tests/ledger/test_restored_weights.py`.
