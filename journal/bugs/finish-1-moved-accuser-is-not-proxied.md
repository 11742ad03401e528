# The referee had one route to an accuser that had moved

**Found by** a review of the fix of accuser-1, and reproduced in the simulator.

**How it showed.** A forger left after a failed audit, its accusers moved to another stage, and the referee had no route to them. The check stayed open, and nobody was flagged.

**Cause.** Only the supervisor of the check could proxy a request, and the accuser had no session with it.

**Fix.** Every second attempt goes through the supervisor of the accuser's own stage.

**What remains.** By the code, if the accuser answers on neither route while the referee reaches no other worker or not the accuser's relay, the check waits for the end of that outage,
[like one of a subject](late-1-relay-outage-blocks-finish.md). A timeout would let an outage of the lab discard the only evidence.

**Cost.** Another supervisor can carry that evidence.

**Test.** `test_absent_forger_is_flagged_although_the_referee_has_no_route_to_its_moved_accusers` in `tests/testbed/test_absent_subjects.py`.
