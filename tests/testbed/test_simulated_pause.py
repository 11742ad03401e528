import numpy as np

from swarmpipe.runlog.entries import PauseChanged
from swarmpipe.testbed.scenario import Scenario, SwarmTable
from swarmpipe.testbed.simulation.run import Simulation
from swarmpipe.testbed.simulation.settings import MINIMAL_MODEL, SimulationSettings
from tests.testbed.test_simulated_rounds import save_steps

STEP_INTERVAL_S = 3.0


def test_leases_from_before_a_pause_do_not_lengthen_a_later_step(tmp_path):
    run = {**MINIMAL_MODEL, "stage_count": 3, "step_interval_s": STEP_INTERVAL_S, "rebalance_after_s": 1e6}
    scenario = Scenario(seed=2, duration_s=400, run=run, swarm=SwarmTable(replicas_per_stage=3))
    simulation = Simulation(SimulationSettings(scenario=scenario, job_s=0.25), tmp_path)
    scheduler = simulation.world.scheduler
    with simulation.enter_environment():
        simulation.start_swarm()
        save_steps(simulation, 3)
        scheduler.environment.call_soon(simulation.faults.start_command, PauseChanged(True))
        scheduler.run_until(scheduler.now + 70)
        scheduler.environment.call_soon(simulation.faults.start_command, PauseChanged(False))
        save_steps(simulation, 5)
    assert max(np.diff(simulation.oracle.save_times[-5:])) < 4 * STEP_INTERVAL_S
