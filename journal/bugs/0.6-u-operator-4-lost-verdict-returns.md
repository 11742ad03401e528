# u-operator-4: a verdict that a lossy restore had dropped returned with the next restore

**Found by** an independent test of the operator's tools.

**How it showed.** An interrupted backup left a forger's verdict. The restored lab gave that node id to an honest volunteer, and backed up to the same directory. After a second restore, `admin compensate` omitted her, "because a replay of its work has failed". She was not flagged only because the evidence had been released.

**Cause.** [The fix of t-operator-1](0.6-t-operator-1-lost-verdict-flags-newcomer.md) deleted the verdict from the new store alone. Once the backup's log had grown past it, it looked valid.

**Fix.** A verdict that follows a backup's log is no part of that backup. The next backup deletes it first, and copies it again if the store has it. A restore that repairs a store from a backup skips it.

**Cost.** One more listing of the verdicts in each backup and copy.

**Test.** `tests/cli/test_lost_verdicts.py`.

**What remains.** A backup whose log has already grown past such a verdict keeps it.
