"""The faults of test_crashes_and_a_full_disk_void_no_honest_credit, in simulated time, which bounds the steps."""

from swarmpipe.testbed.node.conditions import Fault
from swarmpipe.testbed.scenario import Event, Scenario, SwarmTable
from swarmpipe.testbed.simulation.settings import SimulationSettings
from tests.testbed.trust_cases import RUN, Case


def test_every_node_has_final_credit_eight_steps_after_crashes_and_full_disks(tmp_path):
    scenario = Scenario(duration_s=1000, run=RUN | {"audit_rate": 1.0}, swarm=SwarmTable(replicas_per_stage=5))
    case = Case(SimulationSettings(scenario=scenario), tmp_path)
    world, scheduler = case.world, case.world.scheduler
    stages = [[machine for machine in world.workers if machine.node.stage_index == index] for index in range(2)]

    def wait_for_step(step):
        case.wait_until(lambda: case.oracle.step >= step, lambda: f"step {step}")

    def fill_disks(machines):
        world.conditions.faults[0] = Fault(Event(action="fill_disk"), {machine.name for machine in machines})
        for machine in world.workers:
            machine.injector.apply_conditions(world.conditions)

    def restart_machines(machines, duration_s):
        for machine in machines:
            world.kill_machine(machine, is_silent=False)
        scheduler.run_until(scheduler.now + duration_s)
        for machine in machines:
            world.start_machine(machine)

    with case.enter_environment():
        case.start_swarm()
        case.oracle.listeners.remove(case.boundary.check_entry)  # It expects no penalty without random faults.
        wait_for_step(2)
        fill_disks(stages[0][:2])
        scheduler.environment.call_later(5, fill_disks, [])
        wait_for_step(3)
        restart_machines(stages[0], 5)
        wait_for_step(7)
        restart_machines(stages[1][:2], 1)
        case.wait_for_steps(8)
        assert case.list_events("audit_forfeited") == case.list_events("audit_unverified") == []
        credits = list(map(case.state.ledger.get_credit, case.state.nodes))
        assert [(credit.void, credit.final > 0) for credit in credits] == [(0, True)] * 10
