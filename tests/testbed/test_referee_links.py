"""One broken link of a referee neither voids honest credit nor prevents a flag or the end of the run."""

import shutil
from unittest import mock

import pytest
from swarmpipe.coordinator.audit.check import read_progress
from swarmpipe.coordinator.leader.referee_copies import RefereeCopies

from swarmpipe.coordinator.supervisor.stage import Supervisor
from swarmpipe.replication.checkpoints import get_checkpoint_directory
from swarmpipe.runlog.entries import RollbackRequested
from swarmpipe.runlog.referees import assign_stages
from swarmpipe.testbed.scenario import CheaterGroup
from swarmpipe.worker.audit.evidence import EvidenceStore
from tests.testbed.copy_cases import start_copy_case
from tests.testbed.honest_cases import start_honest_case
from tests.testbed.test_audit_route_cases import list_check_ids
from tests.testbed.test_honest_pay_cases import wait_for_open_check
from tests.testbed.trust_cases import start_case


def test_referee_fetches_a_missed_step_through_the_supervisor(tmp_path):
    with start_honest_case(tmp_path, {"audit_rate": 1.0, "audit_deadline_s": 100.0, "snapshot_steps": 2}) as case:
        world, (referee,) = case.world, case.world.referees
        machine = wait_for_open_check(case)
        check_ids = list_check_ids(case, machine)
        for target in (machine, referee):
            world.kill_machine(target, is_silent=False)
        shutil.rmtree(get_checkpoint_directory(referee.directory, case.get_node(machine).stage_index))
        with mock.patch.object(EvidenceStore, "list_pinned_steps", lambda *_: set()):  # No other node keeps its steps.
            case.wait_for_steps(12)
        case.faults.cut_links([machine], [referee])
        for target in (referee, machine):
            world.start_machine(target)
        case.wait_until(lambda: not check_ids & list_check_ids(case, machine), lambda: "the results", 150.0)
    assert case.list_losses() == []


def test_referee_fetches_the_evidence_of_an_accuser_through_the_supervisor(tmp_path):
    with start_case(tmp_path, "random_update", {"screening": False, "audit_rate": 1.0}, replica_count=6) as case:
        world, (referee,), (cheater_id,) = case.world, case.world.referees, case.list_cheater_ids()
        world.kill_machine(referee, is_silent=False)

        def list_accusers():
            checks = case.state.ledger.get_balance(cheater_id).open_checks.values()
            signer_ids = {signed.signer_id for check in checks for signed in read_progress(check).attestations}
            return [world.machines[case.state.nodes[node_id].account] for node_id in signer_ids]

        case.wait_until(list_accusers, lambda: "a failed audit", 30.0)
        world.kill_machine(world.machines[case.state.nodes[cheater_id].account], is_silent=False)
        case.wait_for_steps(2)
        case.faults.cut_links(list_accusers(), [referee])
        world.start_machine(referee)
        case.wait_for_flag(60.0)
    assert list(case.state.flags) == [cheater_id]


@pytest.mark.parametrize("referee_count", [1, 2])
def test_stage_leaves_a_supervisor_without_a_link_to_its_referees(tmp_path, referee_count):
    cheaters = [CheaterGroup(strategy="random_update", stage=0, start_s=10.0)]
    with start_copy_case(tmp_path, 4, referee_count, cheaters, coordinator_count=3, audit_rate=0.5) as case:
        world, entry_count = case.world, case.oracle.entry_counts["RolesAssigned"]
        case.faults.cut_links([world.coordinators[case.state.supervisor_indices[0]]], world.referees)
        case.wait_for_flag(60.0)
        case.finish_run(60.0)
        assert case.oracle.entry_counts["RolesAssigned"] == entry_count + 1
        assert [key for key in case.state.nodes if case.state.ledger.get_credit(key).void] == case.list_cheater_ids()


@pytest.mark.parametrize("role", ["supervisor", "leader"])
def test_run_finishes_although_a_link_to_the_referee_fails_at_its_end(tmp_path, role):
    with start_copy_case(tmp_path, 4, coordinator_count=3, audit_rate=1.0) as case:
        case.wait_for_steps(3)
        world, (subject, *others) = case.world, case.list_workers(0)
        index = case.state.leader_index if role == "leader" else case.state.supervisor_indices[0]
        case.faults.cut_links([world.coordinators[index]], world.referees)
        case.faults.cut_links([subject], others)  # Only the referee can audit the last update of subject.
        case.finish_run(120.0)
        assert not any(case.state.ledger.get_credit(key).void for key in case.state.nodes)


def test_leader_without_a_link_to_the_referee_accepts_a_rollback(tmp_path):
    with start_copy_case(tmp_path, coordinator_count=3) as case:
        case.wait_for_steps(3)
        case.faults.cut_links([case.world.coordinators[case.state.leader_index]], case.world.referees)
        case.operate_run(RollbackRequested(1))
        case.wait_until(lambda: case.state.rollbacks, lambda: "the rollback", 60.0)


def test_referee_is_available_only_to_the_stages_that_it_holds(tmp_path):
    with start_copy_case(tmp_path, referee_count=3) as case:
        case.wait_for_steps(1)
        assignments = zip(case.world.referees, assign_stages(2, 3), strict=True)
        case.remove_machines([machine for machine, stage_indices in assignments if 0 in stage_indices])
        with mock.patch.object(Supervisor, "tick", autospec=True, side_effect=Supervisor.tick) as tick:
            case.advance_time(1.0)
        stages = [call.args[0].stage for call in tick.call_args_list]
        assert {stage.stage_index: stage.is_referee_available for stage in stages} == {0: False, 1: True}


def test_every_coordinator_discards_the_save_delay_of_a_flagged_node(tmp_path):
    cheaters = [CheaterGroup(strategy="random_update", stage=0)]
    with (
        mock.patch.object(RefereeCopies, "delay_saves", autospec=True, side_effect=RefereeCopies.delay_saves) as delay,
        start_copy_case(tmp_path, 4, 1, cheaters, coordinator_count=3, audit_rate=1.0) as case,
    ):
        case.wait_for_flag()
        case.wait_for_steps(1)
    assert [copies._delay_times for copies in {call.args[0] for call in delay.call_args_list}] == [{}] * 3


def test_outage_of_the_referee_moves_no_stage(tmp_path):
    with start_copy_case(tmp_path, coordinator_count=3) as case:
        case.pause_run()
        world, entry_count = case.world, case.oracle.entry_counts["RolesAssigned"]
        case.advance_time(10.0)
        restore_links = case.faults.cut_links(world.coordinators, world.referees)
        case.advance_time(25.0)
        restore_links()
        case.advance_time(25.0)
        assert case.oracle.entry_counts["RolesAssigned"] == entry_count
