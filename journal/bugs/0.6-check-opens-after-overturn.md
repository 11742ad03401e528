# A check from before a flag opened after its overturn

**Found by** reading the code after [pay-1](0.6-pay-1-overturn-flags-again.md).

**How it showed.** In a scripted stage, a record with a new check waited for its commit while the subject was flagged and overturned. The step then opened the check, which could flag the node again for the same work.

**Cause.** The ledger ignores a new check only while its subject is flagged. A prepared record, and the outcomes that wait at the leader, outlasted that time.

**Fix.** The leader refuses a record that opens a check from the step of an overturned flag or earlier, and its supervisor creates another from the same round. The leader also drops the outcomes from before an overturn, which supervisors repeat.
A supervisor opens no check of that node in that step, even for a falsely new version, or its records would be refused for good.

**Not chosen.** A rule in the ledger would change the replay of old logs.

**Cost.** None measured.

**Tests.** The last three in `tests/coordinator/test_overturn.py`.
