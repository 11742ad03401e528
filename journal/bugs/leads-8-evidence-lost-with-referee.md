# The evidence of a flag was lost with its referee

**Found by** an independent test that followed earlier leads.

**How it showed.** With two referees up, the convicting one was deleted within 0.01 s of the commit, and `admin evidence` exited 1.

**Cause.** That of [K3](K3-flag-evidence-had-one-copy.md).

**Fix.** That of K3.

**Cost.** See K3.

**Test.** `tests/testbed/test_evidence_copies.py`.
