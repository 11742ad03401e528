# A pause just before a commit left hops unsaved

**Found by** an independent test of [the fix of leads-10](leads-10-drain-during-a-pause.md).

**How it showed.** The step after the pause had its old cutoff, and a drain then left 51 hops unpaid.

**Cause.** The leader committed the prepared records before the supervisors' withdrawals arrived.

**Fix.** The leader discards its records at a pause, including those that wait for a referee's copy. It [refuses those that arrive later](final-2-resent-record-commits-after-a-pause.md).

**Cost.** None.

**Test.** `tests/coordinator/test_pause.py`.
