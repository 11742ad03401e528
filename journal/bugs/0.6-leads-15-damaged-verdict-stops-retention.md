# One damaged verdict stopped retention for good (leads-15)

**Found by** an independent test of the design review's leads.

**How it showed.** Twelve releases failed, the store had all 59 steps, and `status` had no alert.

**Cause.** The inventory read every open verdict, and failed as a whole.

**Fix.** A damaged verdict is kept, with all evidence that no logged flag names. Everything else is released, and the `store` alert names the verdict. A verdict that is merely unavailable still fails the release, because a referee may read it and need its steps.

**Cost.** None without damage.

**Test.** `test_damaged_verdict_keeps_unlogged_evidence_and_stops_no_release` in `tests/replication/test_retention.py`.

**What remains.** The verdict is not reconstructed. Its subject's credit stays held, and the alert stays, until the check is replayed and the flag is logged.
