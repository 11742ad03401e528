# Beyond `--max-connections`, a worker closed its own session

**Found by** an independent test of the volunteer's caps.

**How it showed.** With a limit of 4 among 7 workers, the worker had up to 38 sessions in 55 s, was suspended for them, and earned little or nothing.

**Cause.** The pool evicts an idle connection first, and the supervisor's is idle between two heartbeats.

**Fix.** The session pins its connection, as the attachment to a relay does.

**Cost.** None.

**Test.** `test_session_outlasts_more_busy_peers_than_max_connections` in `tests/worker/test_session_survival.py`.
