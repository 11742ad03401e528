"""A worker that reaches a part of the lab, or that starts with an older directory, keeps its escrow."""

import functools
import shutil
from unittest import mock

import pytest

from swarmpipe.coordinator.audit import verifiers
from swarmpipe.coordinator.audit.check_table import CheckTable
from swarmpipe.coordinator.audit.scheduler import AuditScheduler
from swarmpipe.runlog.entries import InviteRevoked
from swarmpipe.testbed.simulation import nodes
from swarmpipe.worker.audit.evidence import EvidenceStore
from swarmpipe.worker.settings import WorkerSettings
from tests.testbed.honest_cases import start_honest_case
from tests.testbed.test_honest_pay_cases import CHECKED_RUN, DEADLINE_S, wait_for_open_check


def list_check_ids(case, machine):
    return set(case.state.ledger.get_balance(case.get_node(machine).node_id).open_checks)


def wait_for_results(case, machine):
    check_ids = list_check_ids(case, machine)
    case.wait_until(lambda: not check_ids & list_check_ids(case, machine), lambda: "the results")


def test_referee_without_a_route_to_a_subject_fetches_through_its_supervisor(tmp_path):
    with start_honest_case(tmp_path, CHECKED_RUN | {"audit_deadline_s": 40.0}) as case:
        machine = wait_for_open_check(case)
        case.faults.cut_links([machine], [item for item in case.world.workers + case.world.referees if item != machine])
        wait_for_results(case, machine)
    assert case.list_losses() == []


def test_referee_fetches_through_the_supervisor_while_the_relay_is_down(tmp_path):
    with start_honest_case(tmp_path, CHECKED_RUN, hidden_worker_count=1) as case:
        world, (machine,) = case.world, case.world.relay.hidden_machines
        with mock.patch.object(CheckTable, "assign_checks"):
            case.wait_until(lambda: list_check_ids(case, machine), lambda: "an open check")
        world.relay.kill_process()
        case.faults.cut_links([machine], [item for item in world.workers + world.referees if item != machine])
        wait_for_results(case, machine)
    assert case.list_losses() == []


def test_subject_that_reaches_only_another_coordinator_is_not_absent(tmp_path):
    with start_honest_case(tmp_path, CHECKED_RUN, coordinator_count=3) as case:
        machine = wait_for_open_check(case)
        supervisor_index = case.state.supervisor_indices[case.get_node(machine).stage_index]
        case.faults.cut_links([machine], [case.world.coordinators[supervisor_index]])
        with mock.patch.object(CheckTable, "assign_checks"):
            case.advance_time(5.0)
        wait_for_results(case, machine)
    assert case.list_losses() == []


def test_worker_keeps_its_escrow_while_the_routes_from_the_coordinators_to_it_are_broken(tmp_path):
    with start_honest_case(tmp_path, CHECKED_RUN) as case:
        machine = wait_for_open_check(case)
        case.faults.cut_links([machine], case.world.coordinators)
        with mock.patch.object(CheckTable, "assign_checks"):  # Until its session ends, verifiers still get its checks.
            case.advance_time(DEADLINE_S)
        case.advance_time(DEADLINE_S)
    assert case.list_losses() == []


def test_revoked_node_that_restarts_serves_the_steps_that_the_referee_missed(tmp_path):
    with start_honest_case(tmp_path, CHECKED_RUN | {"snapshot_steps": 2}, has_trusted_invite=False) as case:
        world, (referee,) = case.world, case.world.referees
        world.kill_machine(referee, is_silent=False)
        case.wait_for_steps(4)
        machine = wait_for_open_check(case)
        world.kill_machine(machine, is_silent=False)
        with mock.patch.object(EvidenceStore, "list_pinned_steps", lambda *_: set()):  # No other node keeps its steps.
            case.wait_for_steps(12)
        machine.is_revoked = True
        case.operate_run(InviteRevoked(case.get_node(machine).invite_id))
        for target in (referee, machine):
            world.start_machine(target)
        wait_for_results(case, machine)
    assert not case.get_credit(machine).void


def test_copy_that_starts_first_after_a_failover_does_not_displace_the_original(tmp_path):
    with start_honest_case(tmp_path, CHECKED_RUN | {"audit_deadline_s": 1000.0}) as case:
        world, errors = case.world, []
        original = wait_for_open_check(case)
        spare = next(machine for machine in world.workers if machine is not original)
        restore_links = case.faults.cut_links(
            [original], [item for item in world.machines.values() if item != original]
        )
        for machine in (spare, *world.coordinators):
            world.kill_machine(machine, is_silent=False)
        spare.node, spare.directory = original.node, tmp_path / "copy"
        shutil.copytree(original.directory, spare.directory, ignore=shutil.ignore_patterns("evidence"))
        spare.handle_crash = lambda error: (errors.append(error), world.kill_machine(spare, is_silent=False))
        for machine in (*world.coordinators, spare):
            world.start_machine(machine)
        case.advance_time(20.0)
        assert case.list_losses() == [] and ["older copy" in str(error) for error in errors] == [True]
        restore_links()
        wait_for_results(case, original)
    assert case.list_losses() == []


@pytest.mark.parametrize("forfeits_audits", [False, True])
def test_older_directory_is_refused_while_audits_are_open_unless_it_forfeits_them(tmp_path, forfeits_audits):
    with start_honest_case(tmp_path, CHECKED_RUN) as case:
        world, machine, errors = case.world, wait_for_open_check(case), []
        machine.handle_crash = lambda error: (errors.append(error), world.kill_machine(machine, is_silent=False))
        world.kill_machine(machine, is_silent=False)
        (records := machine.directory / "evidence" / "records").rename(latest := tmp_path / "latest")
        create_settings = functools.partial(WorkerSettings, **{"forfeits_audits": True} if forfeits_audits else {})
        with mock.patch.object(nodes, "WorkerSettings", create_settings):
            world.start_machine(machine)
            case.advance_time(10.0)
        assert bool(case.list_losses()) == forfeits_audits
        assert ["--forfeit-audits" in str(error) for error in errors] == [True] * (not forfeits_audits)
        shutil.copytree(latest, records, dirs_exist_ok=True)
        world.start_machine(machine)
        wait_for_results(case, machine)
    assert bool(case.list_losses()) == forfeits_audits


def test_older_copy_that_was_accepted_exits_when_a_pass_that_it_lacks_is_checked(tmp_path):
    run = {"audit_rate": 1.0, "screening": False, "max_staleness": 3, "audit_deadline_s": DEADLINE_S}
    with start_honest_case(tmp_path, run) as case:
        case.wait_for_steps(2)
        world, errors = case.world, []
        machine = max(world.workers, key=lambda item: case.get_credit(item).pending)
        machine.handle_crash = lambda error: (errors.append(error), world.kill_machine(machine, is_silent=False))
        machine.worker.replica.submit_update = submit_update = mock.Mock()
        evidence = machine.worker.replica.evidence
        copied_ids = evidence.list_evidence_ids()
        case.wait_until(lambda: submit_update.call_count >= 3, lambda: "three updates that are not submitted")
        world.kill_machine(machine, is_silent=False)
        for bundle in evidence._list_bundles():  # The copy lacks only the passes and updates that were not submitted.
            if bundle.path and bundle.key.stage_index is not None and bundle.key.evidence_id not in copied_ids:
                bundle.path.unlink()
        # The supervisor has not received the consumed receipts yet.
        with mock.patch.object(AuditScheduler, "_lacks_recent_evidence", return_value=False):
            world.start_machine(machine)
            case.wait_until(lambda: errors or (machine.worker and machine.worker.replica), lambda: "a session")
        assert not errors
        case.wait_until(lambda: errors or case.list_losses(), lambda: "the check of a pass", 30.0)
        case.advance_time(1.2 * DEADLINE_S)
    assert case.list_losses() == [] and not list_check_ids(case, machine)
    assert ["older copy" in str(error) for error in errors] == [True]


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_worker_that_reaches_no_coordinator_keeps_its_escrow_across_a_failover(tmp_path, coordinator_count):
    with start_honest_case(tmp_path, CHECKED_RUN, coordinator_count=coordinator_count) as case:
        world, machine = case.world, wait_for_open_check(case)
        case.faults.cut_links([machine], world.coordinators)
        coordinator = world.coordinators[case.state.supervisor_indices[case.get_node(machine).stage_index]]
        world.kill_machine(coordinator, is_silent=False)
        case.advance_time(5.0)
        world.start_machine(coordinator)
        case.advance_time(2 * DEADLINE_S)
    assert case.list_losses() == [] and not case.get_credit(machine).open_audit_count


def test_referee_without_a_route_to_a_subject_screens_it_through_its_supervisor(tmp_path):
    """No peer is eligible, as in a stage with one account."""
    run = {"screen_interval_hops": 1}
    with (
        mock.patch.object(verifiers, "is_eligible_verifier", return_value=False),
        start_honest_case(tmp_path, run) as case,
    ):
        case.wait_for_steps(3)
        case.faults.cut_links([machine := case.world.workers[0]], case.world.referees)
        case.wait_for_steps(15)
        node_id = case.get_node(machine).node_id
        credit = case.sum_credit([node_id])
        case.wait_for_steps(5)
        assert case.list_events("offense_recorded") == [] and case.sum_credit([node_id]) > credit
