# `check` reported an unjudged dispute that the referee had judged

**Found by** the simulator's [outcome search](../outcome-search.md), and in a second form by an independent test of the core.

**How it showed.** `check` exited 1 after a supervisor had restarted during the replay of a false accusation, and after the overturn of a flag.

**Cause.** It learned of a referee's pass only from the supervisor's event. It also kept an auditor's failure that arrived between a conviction and its flag.

**Fix.** The referee emits `dispute_judged` for each replay that convicts a node, and a flag ends its node's disputes.

**Cost.** None.

**Test.** `test_dispute_that_is_forgotten_at_the_end_of_the_run` in `tests/testbed/test_checker_boundary.py`.
