# The expiry of another check released a suspect's forgeries

**Found by** an independent test of the core.

**How it showed.** An older check of a suspect expired, its dispute was cancelled, and the next step saved 10 of the 17 hops whose input was noise.

**Cause.** A node stayed a suspect only if the expired check was itself the disputed one, and then only in its supervisor's memory.

**Fix.** Every dispute that closes without a pass records in the log the step up to which its subject stays a suspect. By then its values are stale.

**Cost.** Such a node gets no work for `max_staleness` + 1 steps, even if the lab could not judge it. `CheckClosed` and the ledger have a new field, so the
first start replays the log.

**Test.** `test_dispute_that_ends_without_a_verdict_defers_consumers_until_they_are_stale` in `tests/verification/test_dispute_failover.py`.
