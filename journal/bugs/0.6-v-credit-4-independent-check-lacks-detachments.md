# v-credit-4: the independent check took a detached check for a violation

**Found by** a review of [the detachment of checks](0.6-K37-worker-exits-at-each-start.md).

**How it showed.** In the check's real lab, three workers returned with older directories and worked on. It reported 119 updates as "final behind a check that never passed".

**Cause.** Its rule held all later credit behind an open check, as the manual did before.

**Fix.** A check holds the credit up to its detachment. A sampled update still needs its own pass. Four rules are new: only a held check is detached, and never that of an intact honest worker;
detached credit stays pending until its checks close; and it is no stake for later credit. The same run now has no violation (measured).

**Tests.** The last three in `tests/testbed/test_independent_check.py`.
