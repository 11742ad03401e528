# A worker signed work on a step that its disk lacked (pay-4)

**Found by** an independent test of checks, flags and pay.

**How it showed.** The disk had no room for the snapshot of step 8. After the store had released that step, nobody could replay a pass on it, and 172 of the 176 credits of the worker stayed held.

**Cause.** The trainer moved to a step once it was in memory. The disk held it only as the previous snapshot and eight updates, which were not pinned and which the referee never asks for. A crash during the write left the same state.

**Fix.** The trainer moves only to a durable step. Until then it continues on the previous one, so a snapshot step of a large stage costs the freshness of the hops during its write, and no work. Pinning the previous segment, the other suggestion, would need a second way to rebuild a step in the referee. A directory that 0.6.0 has already left in this state stays held.

**Test.** `tests/testbed/test_signed_steps.py`.
