# Lowering `step_interval_s` made credit final before 72 hours

**Found by** a review of [the fix of K42](0.6-K42-holding-period-counts-steps.md).

**How it showed.** A run was created with steps of 6 hours and changed to steps of 1 hour. A stopped worker's credit was final after 12 hours, so a later flag could not void it.

**Cause.** The period ended after `holding_s` or `holding_steps`, whichever came first, and `holding_steps` is derived once, from the first interval.

**Fix.** A run with `holding_s` counts only that time. Both checkers and `ledger explain` follow.

**Not chosen.** Deriving `holding_steps` again at each change: the retention of steps follows it, and falls to 64 steps once it exceeds 2,048.

**Cost.** With steps of exactly `step_interval_s`, credit is final one step later. No release has written `holding_s`, so their logs give the same transfers. A log from a development build that has it can release a stake later than that build did.

**Test.** `test_credit_is_pending_for_72_hours_after_step_interval_s_is_lowered`, moved to `tests/ledger/test_holding_period.py`.

**What remains.** A run without `holding_s` counts steps, as its run file says.
