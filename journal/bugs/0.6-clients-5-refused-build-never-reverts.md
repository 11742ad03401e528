# A worker never left a new build that could not work

**Found by** an independent test of the clients (clients-5).

**How it showed.** A release with the next wire version was published before the lab's upgrade, and withdrawn. Every updating worker stayed at "connecting".

**Cause.** The launcher fell back only if the child exited or stopped writing its progress.

**Fix.** Before its first hop, a build is also drained and left if it is no longer the signed one, if the lab has an older wire version, or after an hour of connecting and working. A failed build is tried again at once when the lab starts to refuse the previous one.

**Cost.** An outage of the lab that lasts an hour, right after a switch, postpones the update by 6 hours.

**Tests.** The last three tests of `tests/volunteer/test_build_identity.py`.

**What remains.** A launcher of 0.6.0 gets this at its next start. A build that downloads weights for ever is left only when the operator withdraws it.
