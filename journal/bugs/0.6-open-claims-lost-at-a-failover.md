# A failover of the last supervisor dropped every microbatch with an open claim

**Found by** reading the code during [the fix of scale-2](0.6-scale-2-refused-repair-is-final.md).

**How it showed.** All stages dropped their hops of those microbatches: about 300 microbatches a failover in `20b` (projected).

**Cause.** The last stage sent each claim once, and any error ended the hop. A second copy would have been refused anyway, because the first claim of a lease wins.

**Fix.** A claim that fails without a reply is repeated with the backoff of gradients and repairs, while its hop is fresh. The supervisor grants an identical claim again, and still counts its loss once.
A waiting claim occupies one of the replica's slots.

**Cost.** During an outage of the lab, a last replica holds up to 24 such microbatches for seven attempts.

**Tests.** `test_claim_that_is_open_at_a_failover_of_its_supervisor_costs_no_hop`, the other tests of claims in `tests/worker/test_restarts_on_a_path.py`, and `tests/testbed/test_restarted_replica.py`.
