# A pause just before a commit left hops unsaved

**Found by** an independent test of [the fix of leads-10](leads-10-drain-during-a-pause.md).

**How it showed.** The step after the pause had its old cutoff, and a drain then left 51 hops unpaid.

**Cause.** The leader committed the prepared records before the supervisors' withdrawals arrived.

**Fix.** The leader discards its records at a pause.

**What remains.** Records of all stages that are in transit at that moment can still commit.

**Cost.** None.

**Test.** `tests/coordinator/test_pause.py`.
