# `check` counted an abandoned update as held

**Found by** the continuous integration's test of a partition, after the fix of core-6, which caused it.

**How it showed.** `check` reported 16 violations of staleness in the local weights of workers that had returned.

**Cause.** The log had refused their updates in `abandoned_work`, so they had dropped them. The checker read only `work`.

**Fix.** It reads both. The recorded run then passes.

**Cost.** None.

**Test.** `tests/testbed/test_abandoned_local_updates.py`.
