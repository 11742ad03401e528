# input-6: the default holding period exceeds 72 hours

**Found by.** An independent test of the clients.

**How it showed.** With the defaults of `tiny`, `volunteer ledger` dated the release of credit 130 to 250 hours ahead.

**Cause.** The default `holding_steps` is 72 hours divided by `step_interval_s`, which is only the minimum interval.

**Open.** `init` cannot know the actual interval, and a smaller default would release a fast run's credit early. A fix
needs a ledger rule that counts time, which was not attempted. An operator can set `holding_steps` from the interval that `plan` gives.

**Test.** None.
