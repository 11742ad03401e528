# A restore with `--log` lost an overturn or a compensation without a confirmation

**Found by** an independent tester, from the code.

**How it showed.** With the backup as `--log`, the restore succeeded without `--yes`, although a longer log had an overturn, a compensation, an invite or a forfeiture. A lost compensation can be decided again.

**Cause.** The confirmation compared only flags, revocations and final credit.

**Fix.** It is needed if the longer log has any further command of the operator, or other totals for any node.

**Cost.** A `--log` that lacks one saved step now needs `--yes`, or the longer log.

**Test.** `tests/ledger/test_restore_confirmation.py`.
