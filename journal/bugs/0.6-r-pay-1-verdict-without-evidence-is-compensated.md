# r-pay-1: a forger whose verdict lacked its evidence was compensated

**Found by** an independent review of the fixes of verdicts.

**How it showed.** The only referee was killed after it had stored a verdict and before the evidence, and the forger left. No accuser had a copy, so the check became held. `admin compensate --all` paid the forger's 63 credits.

**Cause.** The leader awaits such a verdict only until its check is held, and the log says nothing of it. The command read only the log.

**Fix.** The command lists the store's verdicts. `--all` and `--account` omit each node that has one which the log would accept, and name it. `--node` still pays, since no flag exists that the operator could overturn.

**Not chosen.** A refusal by the leader would block `--all` for good, because such a verdict is never released.

**Cost.** One listing for each command.

**Test.** `test_node_with_a_failed_replay_is_compensated_only_by_its_id` in `tests/ledger/test_convictions.py`.

**What remains.** The forger is not flagged unless it returns, since no flag is without evidence. `ledger unverified` lists its credit as held.
