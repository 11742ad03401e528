# t-record-2: `status` showed an old step while the first coordinator's disk was broken

**Found by** an independent check of a recorded load.

**How it showed.** Every `status` gave the frozen step and "has lost the quorum", although the two other coordinators saved.

**Cause.** The command printed the first reply, and a coordinator that cannot read the log replies at once.

**Fix.** It prints the first current reply. Without one, it prefers a coordinator that reads the log, and then the latest step.

**Cost.** If no reply is current, the command waits for all coordinators, which takes 5 s if one is silent.

**Test.** `test_status_prefers_a_current_reply_to_that_of_a_coordinator_with_a_failed_disk` in `tests/cli/test_operator_commands.py`.
