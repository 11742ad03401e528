# Two lost coordinators of five could not be replaced

**Found by** an independent test of the manual.

**How it showed.** The first command failed after it had removed a member, and the second wrote a directory whose etcd exited with "member count is unequal".

**Cause.** etcd adds no member while another is down, and `initial-cluster` always listed every coordinator.

**Fix.** `initial-cluster` lists the present members. If another is down, the command says that it has removed the old member, and that it must be repeated after the
other's replacement.

**Rejected.** Removing every member that does not answer, since one may only be switched off.

**Cost.** None.

**Test.** `tests/operations/test_etcd_membership.py`.
