"""No crash loses the evidence of a tile or a contribution, so a feigned one costs the escrow."""

import pytest

from swarmpipe.coordinator.audit.sampling import Sampler
from swarmpipe.coordinator.audit.scheduler import AuditScheduler
from swarmpipe.testbed.node.injection import drop_unsynced_writes
from tests.testbed.honest_cases import start_honest_case
from tests.testbed.trust_cases import start_case


@pytest.mark.parametrize("delay_s", [0.0, 0.5, 1.2])
def test_tiles_and_contributions_are_checked_after_a_power_cut(tmp_path, monkeypatch, delay_s):
    reporter_ids, on_aggregates = [], AuditScheduler.on_aggregates

    def record_reporter(scheduler, round_id, statements):
        reporter_ids.append(statements[0].signer_id)
        on_aggregates(scheduler, round_id, statements)

    monkeypatch.setattr(AuditScheduler, "on_aggregates", record_reporter)
    monkeypatch.setattr(Sampler, "sample_contributors", lambda _, node_ids: list(node_ids))
    monkeypatch.setattr(Sampler, "sample_tiles", lambda self, items: list(items) * (self._stage.state.step == 2))
    monkeypatch.setattr(Sampler, "sample_damage", lambda *_: [])
    with start_honest_case(tmp_path, {"screening": False, "probation_audit_rate": 0.02}) as case:
        case.wait_for_steps(2)
        reporter_ids.clear()
        while not reporter_ids:
            case.world.scheduler.run_until(case.world.scheduler.now + 0.005)
        machine = next(item for item in case.world.workers if case.get_node(item).node_id == reporter_ids[0])
        case.world.scheduler.run_until(case.world.scheduler.now + delay_s)
        case.world.kill_machine(machine, is_silent=False)
        drop_unsynced_writes(machine.directory)
        case.world.start_machine(machine)
        case.wait_for_steps(5)
    verdicts = [event for event in case.list_events("audit_verdict") if event["subject_id"] == reporter_ids[0]]
    assert {"TileTask", "ContributionTask"} <= {event["task"] for event in verdicts if event["outcome"] == "passed"}
    assert "withheld" not in {event["outcome"] for event in verdicts} and case.list_losses() == []


def test_forger_that_restarts_when_a_contribution_is_checked_loses_its_escrow(tmp_path):
    with start_case(tmp_path, "restart_when_checked", {"audit_rate": 0.5}) as case:
        (cheater_id,) = case.list_cheater_ids()
        case.wait_until(lambda: case.state.ledger.get_credit(cheater_id).void, lambda: "void credit", 40.0)
