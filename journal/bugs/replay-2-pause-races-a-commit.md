# A pause just before a commit left hops unsaved

**Found by** an independent test of [the fix of leads-10](leads-10-drain-during-a-pause.md).

**How it showed.** The step after the pause had its old cutoff, and a drain then left 51 hops unpaid.

**Cause.** The leader committed the prepared records before the supervisors' withdrawals arrived.

**Fix.** The leader discards its records at a pause.

**What remains.** Records of all stages that are in transit at that moment can still commit. So can those that lagging supervisors resend: another independent test (final-2) stopped both for 3 s, and 44 and 27 hops were unpaid. Refusing a record from before the pause was not tried.

**Cost.** None.

**Test.** `tests/coordinator/test_pause.py`.
