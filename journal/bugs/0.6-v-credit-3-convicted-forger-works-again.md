# v-credit-3: a convicted forger whose evidence was lost could work again

**Found by** a review of [the verdicts without evidence](0.6-verdict-without-evidence-is-compensated.md), with a scripted worker.

**How it showed.** The log had a verdict against the node, but no flag. The node withheld its evidence, and ended its pause with `EvidenceLost` or a forfeit. It could then earn credit, although the manual says that nothing pays it.

**Cause.** Only `admin compensate` read the verdict.

**Fix.** A check of such a node can be neither detached nor forfeited, so the node stays paused until it serves the evidence.

**Cost.** None.

**Test.** `test_node_whose_verdict_lacks_its_evidence_stays_paused`.

**What remains.** It is not flagged, so its account is not suspended: `test_forger_whose_verdict_has_lost_its_evidence_is_flagged` is an expected failure.
