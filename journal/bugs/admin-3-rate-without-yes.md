# Large changes of the rate needed no `--yes`

**Found by** an independent test of the operator's tools.

**How it showed.** `admin update` lowered the rate by a factor of 8, and `admin learning-rate` raised it by 64.

**Cause.** One rule served both commands, and always allowed the way back to the initial rate, which the manual does not say.

**Fix.** Each command has the bounds of the manual, relative to the current rate only.

**Cost.** A return to the initial rate can need `--yes`.

**Test.** `test_large_change_of_the_rate_needs_a_confirmation` in `tests/runlog/test_settings_replay.py`.
