# A referee that heard only an isolated coordinator was never taken over

**Found by** an independent check of clients' histories.

**How it showed.** 57 steps were saved without a held-out loss.

**Cause.** Any reply to `ReadLog` counted as proof that the referee's log was current.

**Fix.** Referees follow the log like supervisor hosts, in `runlog/follower.py`: only a coordinator that has just read the log confirms its end.

**Cost.** None.

**Test.** `test_referee_that_hears_only_an_isolated_coordinator_is_taken_over`.
