# A minority could forge weights while the majority lagged

**Found by** an independent test of the fix of side-1, as a lead.

**How it showed.** Four of seven replicas were cut off from the other workers, and fell behind without being isolated. In the simulator, the other three then saved two steps with forged weights.

**Cause.** A root counted as a minority's only among the synced or isolated replicas.

**Fix.** Every connected replica that holds any step counts.

**Cost.** The referee also computes the root while most replicas merely lag; not measured.

**Test.** `test_replicas_that_lag_without_isolation_count_towards_the_majority` in `tests/testbed/test_minority_roots.py`.
