# The evidence of tiles grew for as long as rounds failed

**Found by** an independent test in which one of three replicas could not fsync.

**How it showed.** The others' evidence grew with each repeated round. After 20 failed rounds, a simulated swarm with 16 tiles held 234 bundles of tiles and contributions.

**Cause.** Only a saved step released them.

**Fix.** `RetainEvidence` names the latest 64 abandoned rounds, and a worker releases their evidence unless a check lists it. The same swarm holds at most 64 bundles.
The round during a failover or a restart, and a check that outlasts 64 rounds, still keep theirs until a save.

**Cost.** One more message to each replica for a repeated round.

**Test.** `test_evidence_of_tiles_does_not_grow_while_rounds_fail` in `tests/testbed/test_round_evidence_cases.py`.
