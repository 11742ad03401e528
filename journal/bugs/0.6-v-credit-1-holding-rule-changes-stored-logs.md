# v-credit-1: a new rule of the holding period changed the ledger of stored runs

**Found by** a review of [that rule](0.6-holding-period-follows-step-interval.md).

**How it showed.** In a real lab that the previous development build had created with `holding_s`, a worker's 267 credits were final at step 10. The new code replayed the same log to step 12, so an exported period changed.

**Cause.** `holding_steps` no longer ended the period, in any run with `holding_s`. That includes every run with the default. Nothing in the log selected the new rule.

**Tried, and undone.** A stored key, `has_holding_step_limit`, selected the former rule for such a log, and the lab's transfers were equal again (measured).
But `holding_s` and its new rule reach the main branch together. Only development builds in between have written it, so the key would have kept a second rule for ever, for no user's run.

**Result.** No change. Logs of every release have no `holding_s`, and give the same transfers; the review confirmed that with a real lab of 0.6.0.
