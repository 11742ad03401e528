"""A node's checks run together during the settlement, so a usual backlog ends within one deadline."""

from tests.verification.audit_harness import Harness
from tests.verification.test_checks import run_settlement


def test_twenty_checks_that_each_time_out_once_are_settled_within_80_s():
    small_harness, attempted_ids = Harness(node_count=3, audit_rate=1.0, audit_deadline_s=1000.0), set()

    def time_out_once(assignment):
        is_retry = assignment.task_id in attempted_ids
        attempted_ids.add(assignment.task_id)
        return (0, "passed") if is_retry else (assignment.timeout_s, "unanswered")

    run_settlement(small_harness, 20, time_out_once, duration_s=80)
    assert small_harness.list_outcomes() == ["passed"] * 20
    small_harness.record_outcomes()
    assert small_harness.audits.is_settled()
