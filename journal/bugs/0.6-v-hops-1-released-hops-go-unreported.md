# v-hops-1: a replica that released every hop kept its traffic

**Found by** an independent review of [the substitutes for restarted replicas](0.6-restarted-replica-gets-no-substitute.md), with a simulated cheater. No release had the bug.

**How it showed.** One of 12 workers forwarded each microbatch, forgot it when its gradient arrived, and answered `QueryHop` with `ReleaseHop`. It earned nothing, but was never penalized.
The goodput fell to 78%, 76% and 84% of the honest run's in three seeds, against 98%, 95% and 98% before `ReleaseHop` existed (simulated).

**Cause.** Refused repairs end in a `HopFailure`, and a granted one does not. Each of the cheater's microbatches cost its predecessor two repairs and 3 s, and counted as a success.

**Fix.** The supervisor sends `QueryHop` only for a hop whose version is no later than the step at which the replica's session began. No restart explains the loss of a later one, so its repairs are refused and the predecessor reports the replica.
Frequent restarts have their own penalty. The goodput in those seeds is now 98%, 93% and 97%.

**Not chosen.** A report after every delayed repair stopped the cheater too, but also blamed a replica that had crashed silently.

**Cost.** None in messages or formats. An honest replica that drops a hop in the middle of a session gets no substitute, as in 0.6.0.

**Test.** `test_replica_that_releases_a_hop_of_its_current_session_is_reported`. `tests/testbed/test_restarted_replica.py` shows that a restart still gets its substitute.
