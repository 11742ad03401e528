# A log of 0.3.0 with a change of `notice_stage_count` did not open

**Found by** an independent test of the operator's tools.

**How it showed.** After the upgrade, the coordinator and `ledger export` ended with a `KeyError`.

**Cause.** In 0.3.0 that change closed all leases at the next step. 0.4.0 had removed the key, so its replay kept leases whose batches had been issued
again.

**Fix.** `REMOVED_PASS_KEYS` keeps the effect. `LogUpgraded` drops a change that is still pending, as 0.4.0 ignored it.

**Cost.** None.

**Test.** The last two tests in `tests/runlog/test_settings_replay.py`.
