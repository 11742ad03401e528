# One delay of the lab exempted a node from the review before a compensation

**Found by** a review of the fix for [K23](K23-compensation-pays-forgers.md), before its release.

**How it showed.** In a test of the supervisor, the referee deferred a check once, and its subject then went offline until the run ended. The credit had no `needs_review`, so `admin compensate --all` included it.
A restart of the referee also removed the mark from a subject that never answered.

**Cause.** A delay excused all silence, before and after it.

**Fix.** A delay excuses only the absence before it, and no unanswered request of the referee.

**Cost.** An honest node that leaves after a delay of the lab needs `--account`, `--node` or `--skip-review`.

**Test.** `tests/verification/test_compensation_review.py`, and `test_compensation_of_all_nodes_omits_those_that_need_a_review` in `tests/ledger/test_restored_payouts.py` for the command.
