# Lagging supervisors got the old cutoff committed after a pause

**Found by** an independent test of [the fix of replay-2](replay-2-pause-races-a-commit.md).

**How it showed.** Both supervisors were stopped for 3 s, during which `admin pause` was logged. In 2 of 7 attempts the step was then saved with its old cutoff, and a drain by SIGTERM left 44 and 27 hops unpaid.

**Cause.** A supervisor repeats its record every second until it reads the pause, and the leader accepted it.

**Fix.** `StagePrepared` has the length of its sender's log, and the leader ignores one from before the pause.

**Cost.** One field in a message.

**Test.** `test_leader_commits_only_records_whose_supervisors_have_read_the_pause` in `tests/coordinator/test_pause.py`.
