# A failover dropped the attestations of a dispute

**Found by** an independent test of flags.

**How it showed.** An auditor accused an honest node while the referee was down. After a failover, the referee passed the subject and flagged nobody, and the
auditor was paid.

**Cause.** The logged state of a check had no attestations, and two contradicting passes were not logged at all.

**Fix.** That state now has the attestations once they contradict the statement or each other, and also the screener and whether the subject is overdue. A new
supervisor drops the attestation of a node that was flagged since, even if the flag was overturned.

**Cost.** About 150 bytes of log for each such attestation (estimated), and an entry whenever a subject becomes overdue or answers again. Stored states decode
as before.

**Test.** `test_referee_gets_contradicting_attestations_after_a_failover` in `tests/verification/test_dispute_failover.py`.
