# input-6: the default holding period exceeds 72 hours

**Found by.** An independent test of the clients.

**How it showed.** With the defaults of `tiny`, `volunteer ledger` dated the release of credit 130 to 250 hours ahead.

**Cause.** The default `holding_steps` is 72 hours divided by `step_interval_s`, which is only the minimum interval.

**Fix.** [The period now counts training time](0.6-K42-holding-period-counts-steps.md).

**Test.** `tests/ledger/test_holding_period.py`.
