# A wrong clock closed a payout period early

**Found by** the design review in `journal/ledger.md`.

**How it showed.** If the only coordinator also exported while its clock was ahead, the boundary of that date moved once the clock was corrected. The
credit between the two boundaries was in neither file.

**Cause.** Each export derived the boundary from the steps' times again, and nothing remembered the earlier answer.

**Fix.** An export of a live run commits `PeriodClosed` with the step that `--before` stands for. That date keeps its step, and other dates are
ordered around it. An export without a leader writes the entry to a file beside the log. Exports from that directory apply it, a backup and a restore copy it, and a coordinator
logs those of its directory at its start. An export from another copy, or from a read-only one, cannot inform the run, so it prints the next period's `--from-step`.

**Later fault of the fix.** An independent test found that a live export took a lagging referee's file for a logged date, so a compensation was in neither period.
A lab's directory now applies only the dates that all of its copies have, and a live export logs such a date.

**Rejected.** Refusing `--before` without a leader, which would end the export of a backup by date.

**Cost.** Format: a new entry. The first export of each date needs a leader, and appends one entry.

**Test.** `test_exported_date_keeps_its_step_after_the_only_clock_is_corrected` in `tests/ledger/test_closed_periods.py`, the last two tests of that file,
and `tests/cli/test_unlogged_dates.py`.
