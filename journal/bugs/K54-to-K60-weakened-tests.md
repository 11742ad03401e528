# Tests that had been weakened, and one that failed under load

**Found by** a review of the history of the tests. A reviewer who had not made those changes went through them.

| Id | The weakening | Now |
|---|---|---|
| K54 | A fault test lost its bound of eight steps on final credit, which depends on the machine's speed | `tests/testbed/test_escrow_after_faults.py` has the same faults and that bound in simulated time |
| K56 | The decoy's test accepted a flag in place of the penalty | The referee and the peers race, so the original fails on a correct flag. A second case withholds the forgery from the referee, and requires the penalty. Both fail if an open check excuses a screen |
| K57 | The settlement test used 32 updates instead of 20 | `tests/verification/test_settlement_time.py` has 20 updates and 80 s again. All 20 must pass, where the original expected unverified ones |
| K58, the fault during a finish | It excused every later penalty | It excuses those of six steps, like any fault |
| K58, escrow behind an open check | It no longer counted as paid | Kept. That escrow is not paid, and the credit rules report its release |
| K58, the bound on a step | It includes queueing | Kept in the search. Without it, 5 of 200 seeds failed, and seed 29 fails on 0.4.0 too. See [K58](K58-queueing-lengthens-steps.md) |
| K58, gradients through a flagged node | They are not traced | This is K16 |
| K59 | CI ran 60 seeds | It runs seeds 0 to 199. Seed 107 showed [a bug](K59-late-admission-lengthens-steps.md) |
| Three ports of reviewed cheats | They needed no forgery, bound or earlier escrow | `tests/testbed/test_verification_cases.py` asserts each, and has a case at the default audit rate |

**K60.** On four cores that also ran a seed search and other swarms, the volunteer's journey failed in its first run. Its yielding worker has `nice` 15,
so its hops were stale for 90 s. The test now fakes the priority, as it does the battery and the memory. The tests of the cutoff and of moved workers
passed nine times under the same load, so their failures are not reproduced.

**Cost.** The 140 further seeds take about 20 minutes of one core.
