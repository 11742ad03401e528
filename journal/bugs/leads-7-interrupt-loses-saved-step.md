# Ctrl-C on a stage's replicas lost the latest step

**Found by** an independent test that followed earlier leads.

**How it showed.** SIGINT reached three replicas just after a save, with the referee up. New workers then waited at "no holder of step 9 is online".

**Cause.** That of [K1](K1-latest-step-only-on-workers.md): the referee had not fetched the update yet.

**Fix.** The referee has the step before the commit. Without a referee, Ctrl-C hands over as a drain does ([leads-1](leads-1-drain-removes-last-copy.md)).

**Cost.** See those two.

**Test.** `test_latest_step_survives_the_loss_of_all_replicas_of_a_stage` in `tests/testbed/test_referee_copies.py`.
