"""A worker answers the checks that its former stage logs only after its move."""

from unittest import mock

from swarmpipe.coordinator.audit.scheduler import AuditScheduler
from swarmpipe.runlog.entries import AuditOutcomes
from tests.testbed.honest_cases import start_honest_case
from tests.testbed.test_absent_subjects import move_nodes


def test_tile_passes_although_its_check_opens_after_the_move_and_is_logged_a_step_later(tmp_path):
    run = {"audit_rate": 1e-9, "probation_audit_rate": 1e-9, "screening": False}
    tiles, get_outcomes = [], AuditScheduler.get_outcomes

    def record_tile(self, round_id, statements):
        tiles.append((self, self._replays, self._members[statements[0].signer_id], statements[0]))

    def omit_checks(self, **_):
        return AuditOutcomes(hop_price=get_outcomes(self).hop_price)

    with start_honest_case(tmp_path, run) as case:
        case.wait_for_steps(3)
        with mock.patch.multiple(AuditScheduler, on_aggregates=record_tile, get_outcomes=omit_checks):
            case.wait_until(lambda: tiles, lambda: "a tile")
            (audits, replays, member, signed), step = tiles[0], case.state.step
            move_nodes(case, [member.node_id], 1 - case.state.nodes[member.node_id].stage_index)
            case.wait_until(lambda: member.node_id not in audits._members, lambda: "the end of the session")
            replays.open_tile_check(signed)
            case.wait_until(lambda: case.state.step > step, lambda: "the step of the tile")
            case.advance_time(1.0)
        case.advance_time(10.0)
        verdicts = [item for item in case.list_events("audit_verdict") if item["subject_id"] == member.node_id]
    assert [item["outcome"] for item in verdicts if item["check_id"] == signed.compute_id().hex()] == ["passed"]
    assert {item["outcome"] for item in verdicts if item["kind"] == "check"} == {"passed"} and case.list_losses() == []
