# A restore with `--log` lost final credit that a longer log had

**Found by** a comparison of the guides.

**How it showed.** With the backup as `--log`, credit that had become final afterwards was lost without a warning, although the command had found the coordinator's log.

**Cause.** The other logs were used only without `--log`.

**Fix.** The restore refuses, and names the longer log, [as for any other change](restore-6-confirmation-ignores-decisions.md). `--yes` confirms the loss, as for a log with a thief's entries.

**What remains.** If every later log is lost, only the workers know of that credit, and they are not trusted. `tests/known_bugs/test_restore_and_payouts.py` shows it.

**Cost.** One more state is loaded.

**Test.** `test_restore_refuses_to_lose_final_credit_that_another_log_has` in `tests/ledger/test_restored_payouts.py`.
