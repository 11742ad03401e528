"""A worker's directory can hold files of the user, which the worker must never delete."""

from swarmpipe.testbed.scenario import Scenario, SwarmTable
from swarmpipe.testbed.simulation.run import Simulation
from swarmpipe.testbed.simulation.settings import MINIMAL_MODEL, SimulationSettings


def test_worker_deletes_only_its_own_files_of_other_stages_and_old_segments(tmp_path):
    run = {**MINIMAL_MODEL, "stage_count": 2, "step_interval_s": 2.0, "max_window_size": 1, "snapshot_steps": 2}
    scenario = Scenario(duration_s=100, run=run, swarm=SwarmTable(replicas_per_stage=3))
    simulation = Simulation(SimulationSettings(scenario=scenario), tmp_path)
    with simulation.enter_environment():
        simulation.start_swarm()
        simulation.wait_until(lambda: simulation.oracle.step >= 1, lambda: "step 1")
        machine = next(machine for machine in simulation.world.workers if machine.node.stage_index == 0)
        simulation.world.kill_machine(machine, is_silent=False)
        segment_directory = machine.directory / "stage-0/checkpoints/00000000"
        (machine.directory / "stage-1/checkpoints/00000000").mkdir(parents=True)
        names = ["stage-0/checkpoints/00000000/model.pt", "stage-1/checkpoints/00000000/model.pt", "stage-1/notes.txt"]
        for name in names:
            (machine.directory / name).write_text(name)
        assert any(segment_directory.glob("*.blob"))
        simulation.world.start_machine(machine)
        simulation.wait_until(lambda: not any(segment_directory.glob("*.blob")), lambda: "the removal of segment 0")
        assert [(machine.directory / name).read_text() for name in names] == names
