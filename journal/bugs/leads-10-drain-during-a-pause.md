# A drain during `admin pause` dropped completed hops without a word

**Found by** an independent test of earlier leads.

**How it showed.** 20 of a worker's 142 hops were neither saved nor refused, and `drain` printed only `stopped`.

**Cause.** A step needs the worker's own contribution, a paused run saves no step, and the drain's timeout was silent.

**Fix.** The timeout of `volunteer drain` does not run while a connected worker has unsaved hops and the run is paused. The command says so, and ends after the step that saves them.
On real processes, it waited through a pause of 80 s and lost no hop.

**What remains.** SIGTERM, `--hours` and the other caps cannot wait without a bound. Those drains still time out, and say how many hops are unpaid. A finish during the pause loses the hops too.
So does a drain that has no session for its whole timeout. It would otherwise wait without end for a lab that has stopped or upgraded.
Saving them before the pause takes up to `max_staleness + 1` further steps, whereas `admin pause` promises to stop after the step in progress. That was not built.

**Cost.** `volunteer drain` and `uninstall` last as long as the pause.

**Test.** `test_drain_command_during_a_pause_loses_no_hop`, `test_drain_during_a_pause_counts_the_hops_that_no_step_has_saved` and `test_drain_says_what_it_could_not_finish`.
The remaining loss is in `tests/known_bugs/test_honest_pay.py`.
