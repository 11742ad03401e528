# `replace-coordinator` removed a healthy etcd member

**Found by** an independent test of the manual.

**How it showed.** Given the index of a running coordinator, it printed "Created", and that etcd exited for good.

**Cause.** It never probed the member.

**Fix.** It refuses while the member answers.

**Cost.** The command takes 5 s longer.

**Test.** `tests/operations/test_etcd_membership.py`.
