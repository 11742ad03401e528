# A node could narrow the choice of its auditors

**Found by** an independent review of the tile replays.

**How it showed.** In a scripted stage whose other replicas were relayed, an aggregator that declared itself behind NAT excluded them all, which left its one open partner.

**Cause.** To spare the relay, a relayed replica audited only open nodes. A node declares its own reachability.

**Fix.** Reachability no longer affects the draw.

**Cost.** Audits between those pairs use a relay, where [they can time out](../nat-traversal.md#audits) and go to another verifier. That was not measured again.

**Test.** `test_aggregator_cannot_exclude_relayed_auditors_by_declaring_its_reachability` in `tests/coordinator/test_tile_replays.py`.
