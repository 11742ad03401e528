# leads-18: a failover ended a raised audit rate

**Found by** a design review (its defect 15), and reproduced by an independent test.

**How it showed.** After an alarm and a restart of the coordinator, 0 of the suspect's next 24 updates were checked, against 17 without the restart.

**Cause.** The sampler kept its alarms only in memory. A move to another stage lost them too, and so did the alarms of the path scores.

**Fix.** Each alarm is the event `AuditRateRaised`, which is logged with or before the pass that causes it. The sampler reads the node's balance, and keeps only what the log still lacks.

**Cost.** One small event an alarm.

**Test.** `test_raised_audit_rate_outlasts_a_failover_and_then_ends` in `tests/verification/test_obligations.py`.

**What remains.** A failover still forgets which screener raised a false alarm, so that node gets screens again. Screens are unpaid.
