# A failing write of the stored state raised no alert, and left its parts

**Found by** an independent review of [the stored state](../stored-state.md), from reading the code.

**How it showed.** With a store that refused the manifest, each step left the parts of another attempt, up to 1.3 GB each in `20b`. Only an event said so, and restores and new processes replayed ever more steps.

**Cause.** Only a successful write deleted anything, and the leader kept no record of its failures.

**Fix.** A failed write deletes every object that is later than the latest logged state and not later than its own. That happens at once, since a full store saves no further step. After three failures in a row, `status` has a `store` alert with the reason.

**Rejected.** An alert that is derived from the log's latest state needs no message. It has no reason, and would fire after each upgrade until the first state of the new schema.

**Cost.** One more request of each follower to the leader, every two seconds. Nothing is deleted during a backup, so those parts wait for the next attempt.

**Test.** `test_failing_write_of_the_state_leaves_no_parts_and_is_an_alert` in `tests/runlog/test_stored_state.py`. In one run of three real coordinators, the alert appeared at step 6 with no part left, and ended two steps after the repair.
