# Running workers never joined a restored lab

**Found by** an independent test of the core, whose load included a restore.

**How it showed.** The lab's processes stopped one after another. 130 s after the restore, 5 of a stage's 7 workers still showed `working` at an old step, and the lab could not save.

**Cause.** A worker that registers again, as after the loss of its relay, keeps its session meanwhile. If the lab stopped then, nothing ended that session, and only a worker without one looks for a restored lab.

**Fix.** The session ends with its connection during a registration too.

**Cost.** None.

**Test.** `test_session_ends_if_the_lab_stops_during_a_repeated_registration` in `tests/worker/test_contact_discovery.py`.
