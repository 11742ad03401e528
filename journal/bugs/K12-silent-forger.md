# A forger that served no screen got more steps saved

**Found by** the simulator's outcome search.

**How it showed.** A node sent noise as its activations, and answered no request for evidence. In eight simulated seeds with steps of 2 s, 5 to 8 steps saved its forgeries. It was 1 to 3 if it answered.

**Cause.** Only an alarm made a suspect. Silence excluded the node after two timeouts, and never deferred its consumers. A reply without the evidence did not even exclude it. An update that was about to
become stale was saved while its own screen was open.

**Fix.** No update is saved while its screen is open. A screen that is not served, for whatever reason, makes its subject a suspect until a second screen or the check passes. The same seeds now save
forgeries in 1 to 3 steps, and in 0 to 2 if the forger answers. Each worker submits an update just before the cutoff, so the cutoff waits briefly for the screens of updates that would become stale.
At most a third of a stage's members are such suspects, or a partition among workers would stop the stage.

Consumers still do not wait during the first timeout. That was not built: the supervisor cannot tell a silent subject from a slow screener, so 5% of the screeners could make suspects of 5% of the nodes,
and in 24 stages nearly every update depends on one of those.

**Cost.** A cutoff is up to a tenth of a step later, or 1 s. An honest node that crashes during its screen makes its consumers' unsaved updates stale, and a screener that delays its report can do that to
the screened update. The calm `strategies.toml` had a goodput of 4,833 before and 5,049 after (simulated, one run each).

**Test.** `tests/testbed/test_silent_forger.py`, and `test_consumers_of_a_node_that_serves_no_screen_wait_for_its_check` and its neighbours in `tests/verification/test_screening.py`.
`test_update_waits_for_its_screen_even_if_it_becomes_stale` replaces a test that asserted the bug. The cheaters `decoy_check` and `withheld_contribution` serve no screen, and now get nothing saved. Their tests
keep their assertions, with a sampled decoy whose screens are served, and without screens, respectively.
