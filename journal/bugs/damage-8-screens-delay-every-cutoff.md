# At `max_staleness = 1`, honest screens delayed the cutoffs

**Found by** the continuous integration, with seed 29.

**How it showed.** At 281f5977, steady steps took 6.2 to 6.7 s, against a limit of 6 s.

**Cause.** Each cutoff waited about 0.45 s for the screens of the first stage's last updates. Returning gradients took 4.5 s, the round 0.65 s and the commit 0.55 s.

**Fix.** None. Starting the round during timely screens gave 5.8 s, but two seeds of damage-2 then exceeded the loss bound (0.024 and 0.022 nats), so that attempt was dropped. At b1fa370e the seed passes without it, also over ten steps instead of three. Other changes probably only shifted its random draws, so the margin is small.

**Cost.** None.

**It returned in 0.6.0,** when other changes shifted the draws: the best three steps of seed 29 took 6.3 s. It is no regression. With eight other seeds for the same scenario, the bound was first met after 30 to 90 s, and after 34 to 136 s before those changes, against a limit of 140.
The mean round trip is 2.5 s, and the cutoff waits about 6 s for the slowest. A second attempt halved the critical batch's share of the window at `max_staleness = 1`. Seven of those eight runs did not change, and seed 29 still failed, so it was dropped.

**Test.** Seed 29 is now the expected failure in `tests/known_bugs/test_step_duration.py`, with the same bound.
Seed 9300535 exceeded that limit until 0.6.0. It also has [queueing](K58-queueing-lengthens-steps.md), and the share of the screens was not measured.
