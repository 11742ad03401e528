# After a restart, other stages saved a suspect's values

**Found by** an independent test of flags.

**How it showed.** After a restart of the only coordinator, the next step had 57 to 92 hops with the flipped gradient of a node whose dispute was in the log.

**Cause.** A supervisor knew other stages' suspects only from their statuses, and cut its first round before any had arrived.

**Fix.** It also reads them from the log. The result of a dispute is therefore logged at once, and does not wait for a step. Waiting for a status of every stage
was not built: a broken link between two supervisors would stop saving.

**Cost.** One more entry for each dispute.

**Test.** `test_suspect_of_another_stage_defers_its_consumers_without_a_status_of_that_stage` in `tests/verification/test_dispute_failover.py`.
