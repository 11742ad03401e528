# A relay's refusal counted as withheld evidence

**Found by** independent tests of the ledger (ledger-7) and of recorded histories (history-3).

**How it showed.** A worker behind NAT that crashed, or whose relay restarted, lost all pending credit within seconds of a deadline of 72 hours.

**Cause.** `Endpoint._run_dial` passed the relay's `RefusedError` to the caller, and `create_requester` turned every refusal into an empty reply.

**Fix.** Only the subject's own `Chunks` can withhold. A failed dial is never a `RefusedError`, and any refusal is silence. A request for evidence has `is_evidence`, which a node without the blob answers with an empty reply. A step that the referee lacks is likewise `missing_step` only if the subject answers a probe.

**Failed attempt.** The first version lacked `is_evidence`. Workers said "not held" with a refusal, so nothing counted as withheld, and the referee's probes of other workers failed, which stopped the deadlines. The search with only honest workers found a check that never closed.

**Cost.** A cheater that refuses is treated like one that is silent: it gets no work, and loses its escrow at the deadline instead of at once. One field on the wire.

**Test.** `tests/transport/test_relay_refusal.py`, `tests/verification/test_requester.py`, `tests/referee/test_missing_step.py`, and `test_connected_node_that_serves_no_evidence_loses_its_escrow`.

**Search.** `benchmarks/simulate.py honest` combines crashes, freezes, cuts, relay restarts and operator commands. With the simulator's part applied to 0.4.0, 23 of 40 seeds fail. After these fixes, 300 of 300 pass.
