"""A worker that reaches a part of the lab, or that starts with an older directory, keeps its escrow."""

import functools
import shutil
from unittest import mock

import pytest

from swarmpipe.coordinator.audit.check_table import CheckTable
from swarmpipe.testbed.simulation import nodes
from swarmpipe.worker.settings import WorkerSettings
from tests.testbed.honest_cases import start_honest_case
from tests.testbed.test_honest_pay_cases import CHECKED_RUN, wait_for_open_check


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


def test_subject_that_reaches_only_another_coordinator_is_not_absent(tmp_path):
    with start_honest_case(tmp_path, CHECKED_RUN, coordinator_count=3) as case:
        machine = wait_for_open_check(case)
        supervisor_index = case.state.supervisor_indices[case.get_node(machine).stage_index]
        case.faults.cut_links([machine], [case.world.coordinators[supervisor_index]])
        with mock.patch.object(CheckTable, "assign_checks"):
            case.advance_time(5.0)
        wait_for_results(case, machine)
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
