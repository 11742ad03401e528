"""Operator commands and failures of the lab, which must neither flag an honest worker nor void its credit."""

import pytest

from swarmpipe.runlog.entries import InviteRevoked, PauseChanged, SettingsChanged
from swarmpipe.runtime.errors import UserError
from swarmpipe.testbed.simulation.nodes import create_invites, prepare_directory
from tests.testbed.honest_cases import create_honest_case, start_honest_case
from tests.testbed.trust_cases import suspend_checks

OUTAGE_S = 20.0
CHECKED_RUN = {"audit_rate": 1.0}


def wait_for_open_check(case):
    """Return a worker with pending credit and a check in the log, which no verifier has got yet."""

    def find_worker():
        credits = {machine: case.get_credit(machine) for machine in case.world.workers}
        return next((key for key, credit in credits.items() if credit.pending and credit.open_audit_count), None)

    case.wait_for_steps(2)
    with suspend_checks():
        case.wait_for_steps(1)
        case.wait_until(find_worker, lambda: "an open check")
    return find_worker()


@pytest.mark.parametrize("behavior", ["stays", "restarts", "leaves"])
def test_revoked_node_may_answer_its_open_checks(tmp_path, behavior):
    with start_honest_case(tmp_path, CHECKED_RUN, has_trusted_invite=False, coordinator_count=3) as case:
        world, machine, errors = case.world, wait_for_open_check(case), []
        machine.handle_crash = lambda error: (errors.append(error), world.kill_machine(machine, is_silent=False))
        with suspend_checks():
            if behavior != "stays":
                world.kill_machine(machine, is_silent=False)
            case.operate_run(InviteRevoked(case.get_node(machine).invite_id))
            case.advance_time(1.0)
        registration_count, worker = machine.event_counts["registered"], machine.worker
        if behavior == "restarts":
            world.start_machine(machine)
        case.advance_time(1.0)
        worker = worker or machine.worker
        case.advance_time(2 * OUTAGE_S)
    assert behavior == "leaves" or not worker.get_progress().may_have_audits
    assert case.list_losses() == [] and bool(case.get_credit(machine).held) == (behavior == "leaves")
    assert machine.event_counts["registered"] == registration_count
    assert [(type(error), "was revoked" in str(error)) for error in errors] == [(UserError, True)] * (
        behavior != "leaves"
    )


def test_passes_during_a_pause_survive_a_restart_of_the_lab(tmp_path):
    with start_honest_case(tmp_path, CHECKED_RUN) as case:
        world, machine = case.world, wait_for_open_check(case)
        with suspend_checks():
            case.operate_run(PauseChanged(True))
            case.advance_time(5.0)
        case.wait_until(lambda: not machine.worker.get_progress().open_audit_count, lambda: "the logged passes")
        for target in (machine, *world.coordinators):
            world.kill_machine(target, is_silent=False)
        world.start_machine(*world.coordinators)
        case.advance_time(2 * OUTAGE_S)
    assert case.list_losses() == [] and not case.get_credit(machine).held


@pytest.mark.parametrize("values", [{"microbatch_size": 2}, {"arithmetic": "fp32"}])
def test_workers_that_registered_before_step_0_get_the_settings_of_that_step(tmp_path, values):
    case = create_honest_case(tmp_path, {"audit_rate": 1.0})
    world = case.world
    with case.enter_environment():
        prepare_directory(world)
        for machine in (*world.coordinators, *world.referees):
            world.start_machine(machine)
        case.wait_until(world.scheduler.environment.create_task(create_invites(world)).done, lambda: "the invite")
        case.operate_run(SettingsChanged(values))
        for machine in world.workers:
            world.start_machine(machine)
        case.wait_for_steps(5)
    assert case.list_losses() == [] and case.state.token_count
    assert all(machine.worker.replica.context.config == case.state.config for machine in world.workers)
