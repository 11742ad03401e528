# A node with a lagging archive upgraded although the lab refused

**Found by** an independent test of the lab's fixes, as a lead from reading.

**How it showed.** A referee or coordinator whose archive of 0.3.0 lacked the open audits started, and so converted that file. Closing the audits needs the same node under 0.3.0.

**Cause.** Each process decided from its own archive.

**Fix.** A coordinator first applies the entries of the ordered log that its archive lacks, without writing. One that cannot, and every referee and supervisor host, waits until a coordinator of this release answers.

**Cost.** In that upgrade, the referees start only after a coordinator.

**Test.** `tests/compatibility/test_open_audits.py`.
