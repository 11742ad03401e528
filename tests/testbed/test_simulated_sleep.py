"""A worker whose machine sleeps: its process and its link stop, and its monotonic clock omits that time."""

from swarmpipe.testbed.scenario import Scenario, SwarmTable
from swarmpipe.testbed.simulation.network import Partition
from swarmpipe.testbed.simulation.run import Simulation
from swarmpipe.testbed.simulation.settings import MINIMAL_MODEL, SimulationSettings

MAX_LOST_STEP_COUNT = 2
SLEEP_STEP_COUNT = 7  # As after a night, the history no longer reaches the held step.


def test_waking_costs_at_most_two_steps_in_each_stage(tmp_path, monkeypatch):
    run = {**MINIMAL_MODEL, "stage_count": 3, "step_interval_s": 10.0, "snapshot_steps": 2}
    scenario = Scenario(duration_s=300, run=run, swarm=SwarmTable(replicas_per_stage=4))
    simulation = Simulation(SimulationSettings(scenario=scenario), tmp_path)
    world, oracle, boundary = simulation.world, simulation.oracle, simulation.boundary
    monkeypatch.setattr("swarmpipe.worker.session.get_boot_time", lambda: world.scheduler.now)

    def wait_for_steps(step_count):
        step = oracle.step + step_count
        simulation.wait_until(lambda: oracle.step >= step, lambda: f"step {step}", scenario.duration_s)

    with simulation.enter_environment():
        simulation.start_swarm()
        wait_for_steps(2)
        sleepers = list({machine.worker.replica.context.stage_index: machine for machine in world.workers}.values())
        assert len(sleepers) == 3
        monkeypatch.setattr(boundary, "_is_caused_by_fault", lambda penalty, machine: machine in sleepers)
        machines, sleep_time = list(world.machines.values()), world.scheduler.now
        world.network.partitions += [Partition(sleepers, machines), Partition(machines, sleepers)]
        for machine in sleepers:
            machine.process.is_frozen = True
        wait_for_steps(SLEEP_STEP_COUNT)
        world.network.partitions.clear()
        wake_time = world.scheduler.now
        for machine in sleepers:
            machine.process.clock_offset_s -= wake_time - sleep_time
            machine.process.resume()
        wait_for_steps(MAX_LOST_STEP_COUNT + 1)
        assert boundary.list_idle_names(wake_time) == []
