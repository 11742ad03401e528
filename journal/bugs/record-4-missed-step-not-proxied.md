# A connected worker lost its escrow if the referee lacked the audited step and a route to it

**Found by** an independent test of the core.

**How it showed.** The only referee's disk was replaced while a worker with open audits was offline. The worker returned without a route to the referee. In one run, `admin finish` still waited after 200 s; in another, 138 of the worker's 154 credits became `unverified`.

**Cause.** Only the evidence went through the supervisor. The referee dialled the worker for a missing step, and counted the timeout against it.

**Fix.** Every request of an attempt to its subject takes the attempt's route: evidence, steps and the probe. The first timeout ends a step's download from the subject, so that the next attempt changes the route.
An accuser's copy of the evidence had only the direct route too, and its attempts now alternate.

**Cost.** A supervisor may carry a stage's weights to the referee, and then accepts frames as large as a tile. Not measured.

**Test.** `test_referee_fetches_a_missed_step_through_the_supervisor` and `test_referee_fetches_the_evidence_of_an_accuser_through_the_supervisor` in `tests/testbed/test_referee_links.py`. On real processes with the same faults, the finish took 12 s and voided nothing.
