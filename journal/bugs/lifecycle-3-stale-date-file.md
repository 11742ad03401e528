# A lagging referee's date file kept a live export from logging its date

**Found by** an independent test of the fix for [K31](K31-clock-closes-period.md), which caused it.

**How it showed.** A compensation was in neither payout, and the closed period later changed.

**Cause.** A `period-end` file beside any one copy of the log counted as a logged date.

**Fix.** A lab directory applies only the dates that all of its copies have, and a live export logs them.

**Cost.** None.

**Test.** `test_live_export_logs_its_date_and_ignores_the_file_of_a_single_copy` in `tests/ledger/test_closed_periods.py`.
