# After a restart or a rollback in a pause, a finish checked no last update

**Found by** an independent test of the operator's commands.

**How it showed.** After `admin pause`, a restart of the coordinator and `admin finish`, none of seven nodes was checked, and a connected forger had 60 final credits.

**Cause.** Only the supervisor's memory had [each node's latest header](K22-last-forgeries-become-final.md). A rollback, new settings and a restart of the worker dropped it too.

**Fix.** A worker keeps the evidence of its latest update while that is fresh, and sends `LastUpdateHeld` whenever its supervisor does not list it. A rollback and new settings keep the header.
In the same run, all seven nodes were then checked, and the forger was flagged. A modified worker can omit the message, as it can disconnect.

In the first version, the message that resolved an update released its evidence just after the worker had offered it. One of 240 seeds with only honest workers lost an escrow that way.
An offered update now counts as listed.

**Cost.** One more message type.

**Test.** `tests/testbed/test_last_update_cases.py`, and `test_latest_update_that_is_offered_outlives_the_message_that_resolves_it` in `tests/verification/test_evidence_store.py`.
