# `check` passed what it had not checked (partly open)

**Found by** a review of the checker.

**How it showed.** On synthetic logs, `check` printed `kept` and exited 0 in each of these cases.

| Case | Now |
|---|---|
| `RUN` lacks a flag's evidence and a referee's directory, and no referee answers | `NOT VERIFIED`, exit 3. Release 0.4.0 exited 1 with some referee's directory, and 0 with none |
| Credit became void in an outage, and `RUN` lacks the supervisor's events | A violation, from `CheckClosed.cause`. Exit 3 if an earlier release logged it |
| The settlement's timeout voids credit during training, or a finish without `--force` voids an escrow | A violation |
| Credit expires before 90% of `audit_deadline_s` | Exit 3, since a leader's clock can also cause that |
| A leader skips unsaved batches and counts them in `deferred_count` | A violation. The lease names the failed datasets, and `check` maps each skipped batch to its dataset |
| A step without work names any node in `suspect_ids` | A violation, unless the log has a check of one of them by the next step, or a failover |
| `has_slow_uplink` for a node that delivered nothing | A violation. The field is otherwise the worker's own report, and buys only the price of the delivered share |
| In a long run, one void update excused all void credit of its node | The void sum is bounded |
| A later forfeiture hid one by a deposed supervisor | Events are matched by check id |

A forfeiture that the log repeated after a failover was also blamed on a deposed supervisor.

**Cause.** The checker had only two results, and accepted the coordinator's summaries. The cause of a forfeiture was only in events, which are rotated.

**Failed attempt.** The first version reopened a closed check whose opening a stage record repeated, and then reported a correct finish. Seed 122 showed that.

**What remains.** The lab's data cannot refute a wrong verdict of `withheld` (ledger-7), or an absence that the lab caused while it reached other workers (ledger-2): a cheater leaves the same log and events.
The rule on deadlines counts an outage as elapsed time, so it misses stress-1. A dataset's failure is the supervisor's report, and causes a warning.

**Cost.** One byte for each closed check and each lease, and about 12 for each forfeiture (computed).

**Test.** `tests/testbed/test_checker_causes.py`, `test_one_void_update_does_not_excuse_other_void_credit`, and `tests/cli/test_check_evidence.py` on real processes.
The expected failure is in `tests/known_bugs/test_upgrade_and_checker.py`.
