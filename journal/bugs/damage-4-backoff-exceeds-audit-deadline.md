# The referee's backoff delayed a forfeiture beyond its deadline

**Found by** a test, after other changes had shifted its timing.

**How it showed.** A connected node that refused its evidence forfeited after 30 s, at `audit_deadline_s = 20`.

**Cause.** The deadline of a connected subject is applied at the referee's next verdict, and the interval between attempts doubles up to 512 s.

**Fix.** The next attempt starts at most 2 s after the deadline.

**Cost.** That attempt comes earlier.

**Test.** `test_connected_node_that_serves_no_evidence_loses_its_escrow` in `tests/testbed/test_honest_pay_cases.py`.
