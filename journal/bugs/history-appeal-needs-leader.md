# A volunteer that did not reach the leader could not appeal

**Found by** an independent reading of the code during a test of the clients' history.

**How it showed.** `volunteer appeal` failed if only the other coordinators were reachable. It was not seen in a run.

**Cause.** Unlike a join, `FileAppeal` was not forwarded.

**Fix.** Any coordinator verifies the appeal and passes it to the leader.

**Cost.** None.

**Test.** `tests/operations/test_appeal_forwarding.py`.
