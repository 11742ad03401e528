# A supervisor's own pause counted toward audit deadlines

**Found by** an independent test of load and long runs.

**How it showed.** When a paused coordinator resumed, an absent worker's credit was void at once, although it had been dialling the lab throughout.

**Cause.** `CheckTable.tick` added the whole time since its previous call.

**Fix.** A tick counts at most `StageContext.max_tick_interval_s`. A referee that was paused during an attempt reports `deferred` instead of silence.

**Cost.** Deadlines run more slowly on a supervisor whose ticks are over 2 s apart.

**Test.** `test_time_for_which_the_supervisor_is_paused_counts_toward_no_deadline` in `tests/testbed/test_honest_pay_cases.py`. The referee's part has no test of its own.
