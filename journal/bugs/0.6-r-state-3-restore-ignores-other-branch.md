# r-state-3: a restore ignores the payouts of a lab from another backup

**Found by** a seeded sequence of restores, and reduced by an independent review. **It is open.**

**How it shows.** The lab is unreachable, so backup A is restored with a loss, and that lab makes a payout. The first lab's store returns, and backup B is restored. That restore is lossless, so its payout does not ask for `--last-payout`.
It pays the same credit again, unless the earlier payout file is in the directory of its output or of a logged payout.

**Cause.** The first restore could write only to backup A, and the second reads only backup B and the first lab's store. Its inputs are those of a run without the first restore, so it cannot tell the two apart. The first lab pays the same credit too if it simply starts again.

| Option | Why it was rejected |
|---|---|
| Every restore needs `--last-payout` | It burdens each lossless restore, depends on the operator's choice of the file, and misses the first lab's own start |
| The payout command records its directories on the operator's machine | That machine is often lost with the lab, and a rehearsal's payout would block the real ones |

**Test.** The expected failure is `test_restore_asks_for_the_last_payout_after_a_lossy_restore_of_another_backup` in `tests/known_bugs/test_restore_limits.py`.
