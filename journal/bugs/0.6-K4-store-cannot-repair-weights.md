# A lone coordinator's store, or a bucket, could not repair damaged weights (K4)

**Found by** the developers, who recorded it in `journal/store.md`.

**How it showed.** A damaged update or snapshot raised an alert for good. A referee that had lost its cache could then not load the latest step, and saving stopped.

**Cause.** Only another coordinator's directory counted as a copy.

**Fix.** Referees ask the coordinators for the step files in which a read or the scrub has found damage. They put each one again from their cache or from the holders, and compute an older snapshot from the previous one.

**Cost.** One small request from each referee to each coordinator every 2 s. The read that finds the damage fails, unless an earlier snapshot can replace the file.

**Test.** `tests/testbed/test_store_repair.py`.

**What remains.** The lab has no second copy of evidence, or of an update that is older than two snapshot intervals. Only a backup repairs those.
