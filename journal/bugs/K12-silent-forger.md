# A forger that served no screen got more steps saved

**Found by** the simulator's outcome search.

**How it showed.** A node sent noise as its activations, and answered no request for evidence. In eight simulated seeds with steps of 2 s, 5 to 8 steps saved its forgeries. It was 1 to 3 if it answered.

**Cause.** Only an alarm made a suspect. Silence excluded the node after two timeouts, and never deferred its consumers. A reply without the evidence did not even exclude it.

**Fix.** A screen that is not served makes its subject a suspect until a second screen or the check passes. The same seeds now save forgeries in 0 to 3 steps, and in 1 or 2 if the forger answers.
Each worker submits an update just before the cutoff, so an update's last cutoff waits briefly for its screen, and for the verdicts on suspects.
At most a third of a stage's members are such suspects, or a partition among workers would stop the stage. On real processes, `withheld_contribution` and `noise_activation` got 175 falsified hops
saved before and 28 after (one run each, between which other fixes landed too).

**Failed attempts.** The first version never saved an update whose screen was open, so a late screener could make it stale. It also suspected a node that had crashed during its screen.
In `strategies_deep.toml`, simulated with 8% of the workers leaving in each step, 18.6% of the honest hops were then unpaid, against 4.2% without these suspects. A node without heartbeats is now
a suspect only if it has ignored the referee, or once it returns. That gave 5.4%, and in a second seed 3.8% against 5.5%.

**Open.** A forger that goes offline during its screen gets the values saved that it has already sent.
Nothing becomes stale during the first timeout. The supervisor cannot tell a silent subject from a silent screener.
An attempt made each subject a suspect after half of that timeout. In a simulation of 8 stages and 40 workers, two of which answered no screen, 1,137 honest hops then became stale in 60 s instead of none,
and the saved tokens fell from 8,288 to 4,192 (one seed). That breaks rules 1 and 3, so it was not adopted.

**Cost.** A cutoff is [up to a step later](K12-busy-uplinks-become-suspects.md). Without churn, `strategies_deep.toml` has 0.3% unpaid hops with and without these suspects.
The calm `strategies.toml` had a goodput of 4,833 before and 5,049 after (simulated, one run each).

**Test.** `tests/testbed/test_silent_forger.py`, and `test_consumers_of_a_node_that_serves_no_screen_wait_for_its_check` and its neighbours in `tests/verification/test_screening.py`.
The first timeout is an expected failure in `tests/known_bugs/test_sampling_limits.py`. The cheaters `decoy_check` and `withheld_contribution` serve no screen, and now get nothing saved. Their tests
keep their assertions, with a sampled decoy whose screens are served, and without screens, respectively.
