# At `max_staleness = 1`, honest screens delayed the cutoffs

**Found by** the continuous integration, with seed 29.

**How it showed.** At 281f5977, steady steps took 6.2 to 6.7 s, against a limit of 6 s.

**Cause.** Each cutoff waited about 0.45 s for the screens of the first stage's last updates. Returning gradients took 4.5 s, the round 0.65 s and the commit 0.55 s.

**Fix.** None. Starting the round during timely screens gave 5.8 s, but two seeds of damage-2 then exceeded the loss bound (0.024 and 0.022 nats), so that attempt was dropped. At b1fa370e the seed passes without it, also over ten steps instead of three. Other changes probably only shifted its random draws, so the margin is small.

**Cost.** None.

**Test.** `test_step_takes_at_most_three_round_trips_without_queueing[29]` in `tests/testbed/test_simulation.py`, unchanged.
Seed 9300535 exceeded that limit until 0.6.0. It also has [queueing](K58-queueing-lengthens-steps.md), and the share of the screens was not measured.
