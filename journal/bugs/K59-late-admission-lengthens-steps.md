# One late admission lengthened the steps for minutes

**Found by** seeds 107 and 9100210 of the outcome search.

**How it showed.** At `max_staleness=1`, steps took 9 s after the faults, and 6 to 8 s two minutes later.

**Cause.** A replica closes its last update a margin before the cutoff, and the cutoff waits for that margin. It followed the longest time until an admission, which decayed by 7% an update.
An admission that spanned an outage raised it from 0.9 s to 5.6 s, and it needed 15 steps to return.

**Fix.** The longest of the last 12 samples counts for only two updates, and the second longest after that. With this change alone, both seeds pass on the commit at which they failed.

**Cost.** A delay that recurs less than twice in 12 updates is not anticipated, and can make an update stale.

**Tests.** Both seeds are in `tests/testbed/test_simulation.py`. `test_one_late_admission_counts_for_two_updates_and_a_repeated_one_for_longer` does not depend on a seed.
