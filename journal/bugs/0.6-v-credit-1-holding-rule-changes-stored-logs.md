# v-credit-1: a new rule of the holding period changed the ledger of stored runs

**Found by** a review of [that rule](0.6-holding-period-follows-step-interval.md).

**How it showed.** In a real lab that the previous development build had created with `holding_s`, a worker's 267 credits were final at step 10. The new code replayed the same log to step 12, so an exported period changed.

**Cause.** `holding_steps` no longer ended the period, in any run with `holding_s`. That includes every run with the default. Nothing in the log selected the new rule.

**Fix.** `create_config` sets `has_holding_step_limit = false`. A stored configuration lacks the key, and keeps its rule. Both checkers follow.

**Cost.** One key, which no run file needs. Lowering `step_interval_s` still shortens the period of a run that such a build created. No release has written `holding_s`.

**Test.** `test_stored_run_whose_holding_steps_end_the_period_keeps_its_ledger`. The lab's transfers are equal again (measured).
