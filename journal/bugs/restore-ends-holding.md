# A restore released all escrow and ended suspensions

**Found by** an independent test of the core.

**How it showed.** After an outage of half the holding period and a restore with `--log`, all pending credit was final at the first restored step.

**Cause.** The restore skips twice as many step numbers as the outage lasted, and those counted toward `holding_steps`.

**Fix.** `RunRestored.extends_holding` moves each escrow, running suspension and recent flag forward by the skipped count. Stored restores replay as
before.

**Cost.** Format: one field. Escrow lasts as long after a restore as after a restart.

**Test.** `test_skipped_step_numbers_shorten_no_escrow_or_suspension` in `tests/ledger/test_restored_payouts.py`.
