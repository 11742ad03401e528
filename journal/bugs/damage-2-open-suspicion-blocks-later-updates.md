# A suspect with an open check delayed cutoffs and independent updates

**Found by** the simulator's outcome search, at 9bd92d2d.

**How it showed.** Three runs of 100 s with one cheater among 20 workers exceeded rule 3's loss bound of 0.02 nats.

| Seed | The cheater | Loss excess before | After | Goodput before | After |
|---|---|---|---|---|---|
| 9300031 | Answers no request for evidence | 0.025 | -0.016 | 99% | 99% |
| 9300351 | Serves only the referee, and restarts at each screen | 0.044 | 0.006 | 96% | 95% |
| 9400767 | Serves checks, but no screen | 0.053 | 0.007 | 96% | 99% |

**Cause.** An update's last cutoff waited up to an interval for its screen and its suspects, however often one node had caused that. Each wait cost the optimizer a step, and lengthened the interval and so the next wait.
A worker's updates were also resolved in order, so one that depended on a suspect held back all later ones.

**Fix.** Steps save the later updates, and `NodeWork.deferred_sequences` lists those that still wait. A passed check confirms no lot beyond the first one with a higher sequence.
The waits for one node have a budget of one interval in 64 steps, and those for all suspects together eight times that.

**Failed attempt.** Suspending a node whose screens are often unserved remains, but was too slow by itself. The figures "before" include it.

**Open.** In runs of 100 s, the margin is small. Seed 9500031, the only failure among 52 new seeds, ended 0.027 nats above its control. With the check table of 0.6.0 it ends 0.006 above, and is a regular test; I did not bisect the change. [Its forgeries were not screened](0.6-unsubmitted-receipts-escape-screens.md). The forger of seed 20350, which withholds its evidence, still enters 11 steps (`tests/known_bugs/test_bounded_damage.py`).
With rounds that start during timely screens, which was not kept, 9300351 and 9400767 ended at 0.024 and 0.022, although each saved at most one step less than its control.

**What cannot be fixed.** An update is stale if its suspect is not cleared by its last cutoff. Until the verdict, the supervisor cannot tell a slow honest suspect from a forger that delays its evidence.
Saving the update would save a disputed value, keeping it would break promise 2, and waiting for the verdict would let the forger delay a save beyond its deadline.

**Cost.** An honest node that has used up its budget loses an update whose screen is still late at its last cutoff, and its consumers lose theirs if it is a suspect then.
With 15% of the uplinks of `strategies.toml` at 8 Mbps, 8.1% of the honest hops were unpaid, against 16.2% before (simulated, one run each, between which other fixes landed too).

**Test.** `tests/verification/test_suspect_delay.py`, and the four seeds in `tests/testbed/test_suspect_damage.py`.
