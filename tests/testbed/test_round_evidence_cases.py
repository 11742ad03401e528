"""No crash loses the evidence of a tile or a contribution, so a feigned one costs the escrow."""

import pytest

from swarmpipe.audit.sampling import Sampler
from swarmpipe.coordinator.audit.check_table import CheckTable
from swarmpipe.coordinator.audit.scheduler import AuditScheduler
from swarmpipe.coordinator.supervisor.round import Round
from swarmpipe.protocol.audit_messages import TileTask
from swarmpipe.testbed.node.injection import drop_unsynced_writes
from tests.testbed.honest_cases import start_honest_case
from tests.testbed.test_drain_cases import start_drain, wait_for_exit
from tests.testbed.trust_cases import start_case


@pytest.mark.parametrize("delay_s", [0.0, 0.5, 1.2])
def test_tiles_and_contributions_are_checked_after_a_power_cut(tmp_path, monkeypatch, delay_s):
    reporter_ids, on_aggregates = [], AuditScheduler.on_aggregates

    def record_reporter(scheduler, round_id, statements):
        reporter_ids.append(statements[0].signer_id)
        on_aggregates(scheduler, round_id, statements)

    monkeypatch.setattr(AuditScheduler, "on_aggregates", record_reporter)
    monkeypatch.setattr(Sampler, "sample_contributors", lambda _, node_ids: list(node_ids))
    monkeypatch.setattr(Sampler, "sample_tiles", lambda self, items, *_: list(items) * (self._stage.state.step == 2))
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


@pytest.mark.parametrize("event", ["failover", "drain"])
def test_sampled_contribution_is_checked_although_the_check_of_its_tile_is_late(tmp_path, monkeypatch, event):
    start_attempt, is_delayed, contributor_ids = CheckTable._start_attempt, True, set()

    def delay_tiles(table, check):
        if not (is_delayed and check.kind == "check" and isinstance(check.task, TileTask)):
            start_attempt(table, check)

    def sample_contributors(sampler, node_ids):
        contributor_ids.update(node_ids)
        return list(node_ids)

    monkeypatch.setattr(CheckTable, "_start_attempt", delay_tiles)
    monkeypatch.setattr(Sampler, "sample_contributors", sample_contributors)
    monkeypatch.setattr(Sampler, "sample_tiles", lambda self, items, *_: list(items) * (self._stage.state.step == 2))
    monkeypatch.setattr(Sampler, "sample_damage", lambda *_: [])
    with start_honest_case(tmp_path, {"screening": False, "probation_audit_rate": 0.02}) as case:
        case.wait_for_steps(2)
        machine = case.world.workers[0]
        node_id = case.get_node(machine).node_id
        sample_tiles = Sampler.sample_tiles
        monkeypatch.setattr(
            Sampler, "sample_tiles", lambda *items: [item for item in sample_tiles(*items) if item.signer_id != node_id]
        )
        case.wait_for_steps(1)
        assert node_id in contributor_ids
        if event == "drain":
            start_drain(case, machine)
            wait_for_exit(case, machine)
        else:
            case.world.kill_machine(case.world.coordinators[0], is_silent=False)
            case.world.start_machine(case.world.coordinators[0])
        is_delayed = False
        case.wait_for_steps(4)
    verdicts = [item for item in case.list_events("audit_verdict") if item["task"] == "ContributionTask"]
    assert {item["subject_id"] for item in verdicts if item["outcome"] == "passed"} == contributor_ids
    assert case.list_losses() == [] and (event == "failover" or not case.get_credit(machine).open_audit_count)


def test_evidence_of_tiles_does_not_grow_while_rounds_fail(tmp_path, monkeypatch):
    def count_tile_bundles():
        bundles = (item for machine in case.world.workers for item in machine.worker._evidence._list_bundles())
        return sum(bundle.key.stage_index is None for bundle in bundles)

    with start_honest_case(tmp_path, {"audit_rate": 0.3}) as case:
        case.wait_for_steps(2)
        tile_count = sum(len(stage.optimizer.tiles) for stage in case.state.stages)
        with monkeypatch.context() as patch:
            patch.setattr(Round, "_await_replays", lambda self, phase: self._fail_round("a test has failed it"))
            case.wait_until(lambda: case.world.coordinators[0].event_counts["round_restarted"] >= 20, lambda: "rounds")
            assert count_tile_bundles() <= 4 * tile_count
        case.wait_for_steps(3)
    outcomes = {item["outcome"] for item in case.list_events("audit_verdict")}
    assert "withheld" not in outcomes and case.list_losses() == []


def test_forger_that_restarts_when_a_contribution_is_checked_loses_its_escrow(tmp_path):
    with start_case(tmp_path, "restart_when_checked", {"audit_rate": 0.5}) as case:
        (cheater_id,) = case.list_cheater_ids()
        case.wait_until(lambda: case.state.ledger.get_credit(cheater_id).void, lambda: "void credit", 40.0)
