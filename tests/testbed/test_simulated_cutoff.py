"""Closing an update of a large stage takes seconds, which a replica must learn within its first step."""

from swarmpipe.testbed.scenario import EmulationTable, Scenario, SwarmTable
from swarmpipe.testbed.simulation.run import Simulation
from swarmpipe.testbed.simulation.settings import SimulationSettings

MAX_CUTOFF_S = 12.0  # A later cutoff would include every update, however late a replica closes it.


def create_simulation(directory):
    """Return the simulation, and a list that receives the count of saved updates of each replica in each step."""
    run = {"model": "tiny", "stage_count": 3, "microbatch_size": 1, "audit_rate": 0.0}
    emulation = EmulationTable(model="20b", hop_s=14, time_scale=20)
    scenario = Scenario(duration_s=14, run=run, swarm=SwarmTable(replicas_per_stage=3), emulation=emulation)
    simulation, update_counts = Simulation(SimulationSettings(scenario=scenario), directory), []
    simulation.oracle.listeners.append(
        lambda _, records: update_counts.extend(len(work.updates) for record in records or () for work in record.work)
    )
    return simulation, update_counts


def test_first_step_includes_the_last_local_update_of_each_replica(tmp_path):
    simulation, update_counts = create_simulation(tmp_path)
    scenario, (coordinator,) = simulation.settings.scenario, simulation.world.coordinators
    with simulation.enter_environment():
        simulation.start_swarm()
        round_count = coordinator.event_counts["round_started"] + 3
        simulation.wait_until(
            lambda: coordinator.event_counts["round_started"] == round_count, lambda: "the cutoff", MAX_CUTOFF_S
        )
        simulation.wait_until(lambda: simulation.oracle.step >= 1, lambda: "step 1")
    assert update_counts == [scenario.create_run_config().optimizer.local_steps] * 9
    assert coordinator.event_counts["round_started"] == round_count


def test_first_step_of_three_emulated_20b_replicas_is_saved_within_14_seconds(tmp_path):
    simulation, update_counts = create_simulation(tmp_path)
    simulation.run_unchecked()
    assert update_counts == [simulation.oracle.state.config.optimizer.local_steps] * 9
