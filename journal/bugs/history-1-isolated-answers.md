# `volunteer ledger` showed less final credit than before

**Found by** an independent check of clients' histories.

**How it showed.** A coordinator that resumed after a freeze, without its links, answered with 0 final credits after 89.

**Cause.** It tested an error flag that is set only some seconds later. Appeals, invites, account searches and workers' credit had the same fault.

**Fix.** Volunteers' requests and `FindAccounts` first read the log. `/accounts.json` fails once the log is 4 s old, and `GetCredit` once the coordinator has stopped
serving, so those two can lag by seconds.

**Cost.** Each of those requests waits for a read of the log, which concurrent ones share.

**Test.** `tests/operations/test_isolated_answers.py`.
