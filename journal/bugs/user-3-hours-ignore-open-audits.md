# Outside `--hours`, a running worker let its audits expire

**Found by** an independent test of the clients and connectors.

**How it showed.** A worker crashed with audits open, and was started again outside its hours. It showed only `suspended`. At the finish of the run, 36 of 36 credits became `unverified`.

**Cause.** Only the traffic cap started the worker that answers audits. Hours and battery power were assumed to end before any deadline.

**Fix.** Every suspension answers open audits, except a shortage of memory, whose status says that they wait.

**Cost.** Outside its hours or on battery, a worker connects once after each start or session, and uploads the evidence of its open audits.

**Test.** `test_suspended_volunteer_starts_a_worker_for_its_open_audits` in `tests/volunteer/test_drain.py`.
