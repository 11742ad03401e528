# release-1: A coordinator that joined the log stored an entry twice

**Found by.** Seed 6 of `python -m benchmarks.link_cuts --count 100`, while the benchmarks were measured again. The other 99 seeds passed.

**How it showed.** Five coordinators started together. The store then had `RunCreated` as entries 0 and 1, and the oracle reported a violation of promise 1.
A coordinator that restarts behind the others could have repeated any entries in the same way.

**Cause.** `ReplicatedLog.join` fetched the entries after the replica's position, and then read that position again to apply them. A concurrent `catch_up` had advanced it during the fetch,
so the same entries were stored and applied at later indices. The first guess, that the oracle checked too early, was wrong.

**Fix.** The entries are applied at the position from which they were fetched, as `_read_log` does. `LogReplica.extend` skips those that it has.

**Cost.** None.

**Test.** `tests/coordinator/test_replicated_log.py`: `test_join_concurrent_with_catch_up_applies_each_entry_once`.
