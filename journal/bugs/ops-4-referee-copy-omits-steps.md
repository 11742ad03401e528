# A replacement referee never copied some retained steps

**Found by** an independent test of the operator's tools.

**How it showed.** After both referees were replaced, one at a time, `admin steps` lacked up to five steps.

**Cause.** A referee that fetches a step for an audit stores it as a snapshot. The replacement had the previous step, so it asked only for the update.

**Fix.** It downloads the snapshot if no source has the update. The repair of a single step uses the same code.

**Cost.** A snapshot is larger than an update.

**Test.** `test_referee_copies_a_step_that_the_other_has_only_as_a_snapshot` in `tests/testbed/test_referee_copies.py`.
