# A restore beside the running lab gave one step two contents

**Found by** an independent test of the operator's tools.

**How it showed.** The old lab went on saving, and reached the step numbers of the new one.

**Cause.** The skipped numbers cover only the time until the command, and nothing checked that the old lab had stopped.

**Fix.** The restore refuses while a coordinator holds its directory or answers at an old address. It marks the old coordinators' directories that it
finds, and those no longer start. Each coordinator also probes its lab's addresses, at its start and every 10 s. If a lab answers whose authority its own has endorsed, it marks itself and exits.

**What remains.** A single coordinator with a referee, or a majority of the coordinators, can be unreachable during the command and start later, while they reach no restored coordinator at an old address, or the restore lacked the old key. No fix exists for that. The restore has changed
nothing that those machines can read, so their start equals one after a power cut, from which they must resume. A restore that waited for them would be impossible whenever they are lost, which is its purpose.
A minority of the coordinators, or a single one without a referee, saves nothing.

**Cost.** The old lab is down from the restore until the new one starts. A restore waits up to 3 s for the old addresses, and so does a coordinator's start.

**Test.** The tests of running and replaced coordinators in `tests/ledger/test_restored_payouts.py`.
