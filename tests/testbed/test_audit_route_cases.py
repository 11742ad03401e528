"""A worker that reaches a part of the lab, or that starts with an older directory, keeps its escrow."""

import functools
import shutil
from unittest import mock

import pytest

from swarmpipe.testbed.simulation import nodes
from swarmpipe.worker.settings import WorkerSettings
from tests.testbed.honest_cases import start_honest_case
from tests.testbed.test_honest_pay_cases import CHECKED_RUN, OUTAGE_S, wait_for_open_check
from tests.testbed.trust_cases import remove_peers, suspend_checks


def list_check_ids(case, machine):
    return set(case.state.ledger.get_balance(case.get_node(machine).node_id).open_checks)


def wait_for_results(case, machine):
    check_ids = list_check_ids(case, machine)
    case.wait_until(lambda: not check_ids & list_check_ids(case, machine), lambda: "the results", 90.0)


def test_referee_without_a_route_to_a_subject_fetches_through_its_supervisor(tmp_path):
    with start_honest_case(tmp_path, CHECKED_RUN) as case:
        machine = wait_for_open_check(case)
        case.faults.cut_links([machine], [item for item in case.world.workers + case.world.referees if item != machine])
        wait_for_results(case, machine)
    assert case.list_losses() == []


def test_referee_fetches_through_the_supervisor_while_the_relay_is_down(tmp_path):
    with start_honest_case(tmp_path, CHECKED_RUN, hidden_worker_count=1) as case:
        world, (machine,) = case.world, case.world.relay.hidden_machines
        with suspend_checks():
            case.wait_until(lambda: list_check_ids(case, machine), lambda: "an open check")
        world.relay.kill_process()
        case.faults.cut_links([machine], [item for item in world.workers + world.referees if item != machine])
        wait_for_results(case, machine)
    assert case.list_losses() == []


@pytest.mark.parametrize("forfeits_audits", [False, True])
def test_worker_with_an_older_directory_exits_at_a_held_check_unless_it_forfeits_that(tmp_path, forfeits_audits):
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


def test_referee_without_a_route_to_a_subject_screens_it_through_its_supervisor(tmp_path):
    """No peer is eligible, as in a stage with one account."""
    run = {"screen_interval_hops": 1}
    with (
        remove_peers(),
        start_honest_case(tmp_path, run) as case,
    ):
        case.wait_for_steps(3)
        case.faults.cut_links([machine := case.world.workers[0]], case.world.referees)
        case.wait_for_steps(15)
        node_id = case.get_node(machine).node_id
        credit = case.sum_credit([node_id])
        case.wait_for_steps(5)
        assert case.list_events("offense_recorded") == [] and case.sum_credit([node_id]) > credit


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize(("coordinator_count", "is_cut_complete"), [(1, True), (3, True), (3, False)])
def test_worker_without_a_route_to_its_supervisor_loses_no_credit_and_answers_after_the_cut(
    tmp_path, coordinator_count, is_cut_complete, has_failover
):
    with start_honest_case(tmp_path, CHECKED_RUN, coordinator_count=coordinator_count) as case:
        world, machine = case.world, wait_for_open_check(case)
        supervisor = world.coordinators[case.state.supervisor_indices[case.get_node(machine).stage_index]]
        restore_links = case.faults.cut_links([machine], world.coordinators if is_cut_complete else [supervisor])
        if has_failover:
            world.kill_machine(supervisor, is_silent=False)
        with suspend_checks():  # Until its session ends, verifiers still get its checks.
            case.advance_time(5.0)
        world.start_machine(supervisor)
        case.advance_time(2 * OUTAGE_S)
        assert case.list_losses() == []
        restore_links()
        wait_for_results(case, machine)
    assert case.list_losses() == []


def record_exits(case, machine):
    """Return a list that receives the message of each error with which the machine's process exits."""
    messages = []

    def handle_crash(error):
        messages.append(str(error))
        case.world.kill_machine(machine, is_silent=False)

    machine.handle_crash = handle_crash
    return messages


def test_older_copy_exits_when_a_pass_that_it_lacks_is_checked(tmp_path):
    with start_honest_case(tmp_path, CHECKED_RUN | {"screening": False, "max_staleness": 3}) as case:
        case.wait_for_steps(2)
        world = case.world
        errors = record_exits(case, machine := max(world.workers, key=lambda item: case.get_credit(item).pending))
        machine.worker.replica.submit_update = submit_update = mock.Mock()
        evidence = machine.worker.replica.evidence
        copied_ids = evidence.list_evidence_ids()
        case.wait_until(lambda: submit_update.call_count >= 3, lambda: "three updates that are not submitted")
        world.kill_machine(machine, is_silent=False)
        for bundle in evidence._list_bundles():  # The copy lacks only the passes and updates that were not submitted.
            if bundle.path and bundle.key.stage_index is not None and bundle.key.evidence_id not in copied_ids:
                bundle.path.unlink()
        world.start_machine(machine)
        case.wait_until(lambda: errors or case.list_losses(), lambda: "the check of a pass", 30.0)
        case.advance_time(1.2 * OUTAGE_S)
    assert case.list_losses() == [] and ["older copy" in error for error in errors] == [True]


def test_older_copy_that_starts_first_after_a_failover_costs_the_original_no_credit(tmp_path):
    with start_honest_case(tmp_path, CHECKED_RUN) as case:
        world, original = case.world, wait_for_open_check(case)
        spare = next(machine for machine in world.workers if machine is not original)
        restore_links = case.faults.cut_links(
            [original], [item for item in world.machines.values() if item != original]
        )
        for machine in (spare, *world.coordinators):
            world.kill_machine(machine, is_silent=False)
        spare.node, spare.directory = original.node, tmp_path / "copy"
        shutil.copytree(original.directory, spare.directory, ignore=shutil.ignore_patterns("evidence"))
        copy_errors, original_errors = record_exits(case, spare), record_exits(case, original)
        with mock.patch.dict(world.machines, {original.name: spare}):  # The oracle reads the disk of each holder.
            for machine in (*world.coordinators, spare):
                world.start_machine(machine)
            case.advance_time(20.0)
        assert case.list_losses() == [] and ["older copy" in error for error in copy_errors] == [True]
        restore_links()
        case.wait_until(lambda: original_errors, lambda: "the exit of the superseded process")
        assert "join again with the latest copy" in original_errors[0] and case.get_credit(original).held
        world.start_machine(original)
        wait_for_results(case, original)
    assert case.list_losses() == []
