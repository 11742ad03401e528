# A refused `admin finish` ended the run a few seconds later (history-1)

**Found by** an independent check of the record of all clients' requests.

**How it showed.** The command was refused during a rollback. After the rollback was cancelled, a copy that had waited in the connection of a follower ended the run.

**Cause.** The leader logged a refusal only for an attempt that was marked as repeated, and took the first attempt for the only one. A hedged copy was already in flight. An earlier fix had covered only the opposite order.

**Fix.** Every refusal is a log entry, and the mark is deleted. A refusal therefore costs one append, and needs a quorum and the store like any other decision; without them the command says that its outcome is unknown.

**Test.** `tests/testbed/test_lagging_log_cases.py::test_copy_of_any_decided_command_has_no_later_effect`. The test before it now expects two logged refusals instead of one, and `tests/runlog/test_client.py` no longer checks the deleted mark.
