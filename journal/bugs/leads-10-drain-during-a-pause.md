# A drain during `admin pause` dropped completed hops without a word

**Found by** an independent test of earlier leads.

**How it showed.** 20 of a worker's 142 hops were neither saved nor refused, and `drain` printed only `stopped`.

**Cause.** A pause left the hops since the latest cutoff unsaved. A step needs the worker's own contribution, and the drain's timeout was silent.

**Fix.** At a pause, each supervisor moves the cutoff of the step in progress behind the microbatches in flight, and repeats its round if that has begun. That one step saves all completed hops, so SIGTERM, a cap or a later finish loses none.
The log decides whether that step is still due (`RunState.pause_entry_count`), so a new supervisor saves it after a failover or an outage, and `admin finish` waits for it as for any last step.
If hops are unsaved nevertheless, the timeout of `volunteer drain` does not run while the run is paused, and the command says so. On real processes, it waited through a pause of 80 s and lost no hop.

Since 0.6.0, a pause for divergence saves such a step too. Its cutoff also waits, for up to one interval, while a heartbeat reports unsubmitted work.

**What remains.** Hops stay unsaved if their worker was disconnected or paused at the cutoff of that one step. Further steps for stragglers would let one withheld update decide a stage's whole step.
SIGTERM and the caps cannot wait without a bound, so those drains then time out, and say how many hops are unpaid.

**Cost.** The last step before a pause is saved one to two intervals later, plus a repeated round. Leases stop at once, as before. A new supervisor first waits `heartbeat_timeout_s` and one interval for its workers, and failed rounds are repeated until that step is saved.

**Test.** `test_step_in_progress_at_a_pause_*`, `test_finish_waits_for_the_step_in_progress_at_a_pause` and `test_drain_command_during_a_pause_loses_no_hop` in `tests/testbed/test_drain_cases.py`. What remains is in `tests/known_bugs/test_honest_pay.py`.
