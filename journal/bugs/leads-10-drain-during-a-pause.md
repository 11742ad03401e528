# A drain during `admin pause` dropped completed hops without a word

**Found by** an independent test of earlier leads.

**How it showed.** 20 of a worker's 142 hops were neither saved nor refused, and `drain` printed only `stopped`.

**Cause.** A step needs the worker's own contribution, a paused run saves no step, and the drain's timeout was silent.

**Fix.** Partial: the drain says how many hops are unpaid. They are still lost. Saving a step after the pause would break the promise that a pause stops saves, and waiting for the resumption has no bound.

**Cost.** None.

**Test.** `test_drain_during_a_pause_counts_the_hops_that_no_step_has_saved` and `test_drain_says_what_it_could_not_finish`.
