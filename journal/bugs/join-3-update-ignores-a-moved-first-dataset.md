# An update silently ignored a new location of the first dataset

**Found by** an independent test of the fix of edge-6.

**How it showed.** With `[lab] dataset` set to a copy, `admin update` printed only that the file changes nothing.

**Cause.** That location is in each lab directory, not in the log. A copy with the same digest is accepted, so that the file of a lab that uses `--dataset` stays valid.

**Fix.** The command names `--dataset`, which moves it.

**Cost.** None.

**Test.** `test_update_says_that_it_does_not_move_the_first_dataset` in `tests/data/test_mix_rules.py`.
