# The period after a restore was refused

**Found by** an independent test that followed earlier leads.

**How it showed.** `--from-step` with the last paid step plus 1 failed, because the restore had skipped that number. The step that the message named
was then paid twice.

**Cause.** One test and one message served both ends of a period.

**Fix.** A period may start at any number. Only `--to-step` must be a saved step, and its message names the next one.

**Cost.** None.

**Test.** `test_period_may_start_at_a_step_that_a_restore_skipped` in `tests/ledger/test_closed_periods.py`.
