# An update was paid although its sampled pass was never checked

**Found by** an independent test of the operator's tools.

**How it showed.** A worker was killed while a sampled pass of it had an open check. After `admin finish --force`, or a restore with `--log`, all 18 hops of that update were final, and `check` passed.

**Cause.** Only the supervisor knew which update the check concerned. The ledger dropped it as a routine check. A flag and its overturn did the same.

**Fix.** `CheckOpened.sampled_sequence` names the update. Whenever the ledger ends such a check, that update becomes `unverified`. The checker has the same rule.

**Cost.** An honest worker can lose one update for each such check at a restore or a forced finish, until `admin compensate`. Stored checks lack the field, so their periods are unchanged.

**Test.** `test_update_with_an_unchecked_sampled_pass_is_void` in `tests/testbed/test_unfinished_checks.py`.
