# A forger that never submitted its forged hops was rarely screened

**Found by** `tests/testbed/test_suspect_damage.py`, whose seed 9500031 ended 0.022 nats above its control, against a bound of 0.02.

**How it showed.** The seed's cheater, in the first stage, sends the activation of an earlier batch for about a third of its microbatches. It submits only its true hops. The later stages saved the forged ones for 7 to 23 steps before its flag.

**It was no regression.** A bisection ends at 3a6cfe85, which changed how waiting checks draw their peers. I ran the seed's scenario with other random streams, and compared each run with the mean of ten controls (simulated).

| Code | Runs | Mean loss excess (standard deviation) | Forged activations | Flag, at 2 s a step and forgeries from 23 s |
|---|---|---|---|---|
| 870cd64e, where the seed passed with 0.013 | 5 | 0.008 (0.002) | 22 to 31 | 52 to 69 s |
| 278f85f7, where it failed | 9 | 0.009 (0.005) | 10 to 28 | 31 to 69 s |
| The same, with a prototype of the fix | 9 | 0.004 (0.004) | 10 to 15 | 30 to 36 s |

Controls differ with a standard deviation of 0.004, and the failing pair had both the best control and the worst run with a cheater.

**Cause.** With short passes, the screen of an update postponed the screen of the node's consumed receipts, on the assumption that the update contains them. A receipt that no update had was then screened with a probability of about 1%, and checked at the node's audit rate.

**Fix.** Each unmatched receipt that is not sampled for a check adds a screen of one of its signer's next receipts, up to `MAX_OPEN_SCREENS`. Long passes already get a screen of a receipt in every step, and are unchanged.

| Option | Why not |
|---|---|
| Screen the unmatched receipt itself | It is known to be unmatched only after `max_staleness` + 1 steps, and this cheater restarts about as often, which deletes the output |
| Check it exactly | Most unmatched receipts follow an honest crash, and the check would hold the credit of a node that never returns |
| Give receipts their own interval | It doubles the screens of every honest node |

**A wrong guess.** I expected the flag's discard of the optimizer state to be the damage. With the state kept, four runs ended 0.0095 above the controls, against 0.0098 for the same runs without it.

**A first version** added a screen for sampled receipts too. In `tests/testbed/test_escrow_after_faults.py`, whose verifiers are overloaded at `audit_rate = 1`, one node's first credit then became final after nine steps instead of eight (1 of 15 seeds, against none before).
That test now gets no added screens. Its margin is still small: two of that node's checks stayed open for about 20 s while later ones passed, and I did not find out why.

**Cost.** At most one screen for each unmatched receipt, and four at a time. A run without unmatched receipts is unchanged.

**Test.** `test_unmatched_receipt_without_a_check_adds_a_screen` in `tests/verification/test_screening.py`, and the unchanged seed.

**What remains.** A forger that computes its next four receipts honestly after each step is found only at the earlier rates. A failover forgets the added screens.
The simulator's comparison scales all token counts by one ratio of goodputs, so it overstates the excess of a cheater that works only early, here by about 0.003. I left it unchanged.
