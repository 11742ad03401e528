# A false accusation voided the escrow of a worker that never returned

**Found by** a review of the fix for [K11](K11-feigned-crash.md), before its release.

**How it showed.** In a test of the supervisor, an auditor falsely failed a pass of a worker that then stayed away. Its whole escrow became `unverified`, against rule 1.

**Cause.** The supervisor took an attestation as proof, because only the subject could serve the evidence.

**Fix.** An attestation no longer changes what an absent node loses. An auditor keeps the chunks of a failed replay, and the referee repeats it from those. They are verified against the subject's signed statement,
so a true accusation now flags an absent forger, and a false one has no effect. This replay has its own task id, so the accuser's silence never counts as the subject's.

**What remains.** A forger escapes if its accuser also leaves or restarts before the referee's replay. An update whose sampled pass was never served stays unpaid: promise 4 credits a hop only after all its sampled audits, and no peer influences that sample.
A restore or a forced finish leaves the escrow of every node with an open dispute unverified, as in 0.4.0.

**Cost.** An auditor holds the evidence of up to three checks, within its heap budget, until their subjects are flagged.

**Test.** `test_false_accusation_costs_a_departed_node_no_credit` and `test_accuser_that_serves_no_evidence_costs_the_returned_subject_nothing` in `tests/verification/test_routine_checks.py`, and `tests/testbed/test_absent_subjects.py`.
