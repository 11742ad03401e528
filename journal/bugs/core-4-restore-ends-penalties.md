# A restore ended every penalty

**Found by** an independent test of the core.

**How it showed.** A node that was barred from its duties regained them with the first step after a restore.

**Cause.** A penalty ends at a step number, and the restore skips many. [The same fix for escrow and suspensions](restore-ends-holding.md) had omitted the penalties.

**Fix.** The restore adds the skipped numbers to every penalty of a node or an account that has not ended. Restores that 0.4.0 logged are unchanged.

**Cost.** None.

**Test.** `test_penalty_outlasts_a_restore` in `tests/ledger/test_restored_payouts.py`.
