# A revoked node could not answer its open audits

**Found by** independent tests of the ledger (ledger-2) and of the trust boundary (trust-7).

**How it showed.** `invite revoke` voided the escrow of every node with an open audit.

**Cause.** The supervisor refused the node, and counted that as its absence.

**Fix.** While it has checks, the node's `Register` records its contact and tells it to wait. It gets no `Welcome`, and only the referee verifies it. The rejection follows once the results are in the log. A revoked node that leaves loses its escrow like any other. A worker that a raised `min_wire_version` excludes now drains before it exits.

Dismissing the checks was rejected: it would void the audited updates of honest nodes, and pay the rest of a cheater's escrow.

**Cost.** A revoked worker runs until the referee has judged it.

**Test.** `test_revoked_node_may_answer_its_open_checks_and_must_do_so` in `tests/testbed/test_honest_pay_cases.py`.
