# A lost rejection of a minority's round stalled the run

**Found by** an independent test of the fix of side-1, as a lead.

**How it showed.** In the simulator, a supervisor missed one `CandidateRejected`, and the referee then crashed. No step was saved in the next 120 s.

**Cause.** Only the referee told the supervisor. The leader remembered the rejection and never committed the record, which the supervisor kept repeating.

**Fix.** The referee's reply has the reason, and the leader sends the rejection for as long as the supervisor repeats that record. A round that one of two referees has verified is also no longer ended by the other's timeout.

**Cost.** `StoreStatus` has one more field, and `CandidateRejected` comes from a coordinator. No release had the earlier form.

**Test.** `test_lost_rejection_is_repeated_after_the_referee_has_crashed` in `tests/testbed/test_minority_roots.py`.
