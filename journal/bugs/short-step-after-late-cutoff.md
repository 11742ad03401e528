# The step after a late cutoff could lack work

**Found by** a simulated test of offline suspects, after the checks of a round were moved before its save.

**How it showed.** With `step_interval_s = 10`, one step was cut off 2.6 s after the previous one, and a stage had no work in it.

**Cause.** The leader schedules a cutoff from the previous scheduled one, although a supervisor may have delayed that for a verdict.

**Fix.** A supervisor whose round started late leaves as much time before its next cutoff, up to half an interval.

**Cost.** After a late round, the run returns to its schedule up to half an interval later.

**Test.** `test_step_after_a_late_cutoff_lasts_half_an_interval` in `tests/coordinator/test_open_screens.py`. `tests/testbed/test_offline_suspects.py` has its original assertion again.
