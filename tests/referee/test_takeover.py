"""Three referees in the simulator, one of which is lost without closing its connections."""

import pytest

from swarmpipe.runlog.entries import FinishRequested
from swarmpipe.testbed.scenario import CheaterGroup, Scenario, SwarmTable
from swarmpipe.testbed.simulation.nodes import operate_run
from swarmpipe.testbed.simulation.run import Simulation
from swarmpipe.testbed.simulation.settings import MINIMAL_MODEL, SimulationSettings


@pytest.mark.parametrize("lost_index", [0, 1])
def test_cheater_is_flagged_and_the_run_settles_without_one_referee(tmp_path, lost_index):
    run = {**MINIMAL_MODEL, "stage_count": 2, "step_interval_s": 2.0, "max_window_size": 1}
    cheaters = [CheaterGroup(strategy="noise_activation", stage=0, start_s=1.0)]
    swarm = SwarmTable(replicas_per_stage=[4, 3], referee_count=3)
    scenario = Scenario(duration_s=100, run=run, swarm=swarm, cheaters=cheaters)
    simulation = Simulation(SimulationSettings(scenario=scenario), tmp_path)
    with simulation.enter_environment():
        simulation.start_swarm()
        world, state = simulation.world, simulation.oracle.state
        lost, other = world.referees[lost_index], world.referees[1 - lost_index]
        world.kill_machine(lost, is_silent=True)
        simulation.wait_until(lambda: state.flags and state.evaluated_step > 0, lambda: "a flag and a loss")
        [flag] = state.flags.values()
        assert world.machines[state.nodes[flag.node_id].account].node.cheat

        world.start_machine(lost)
        world.kill_machine(other, is_silent=True)
        world.scheduler.environment.create_task(operate_run(world, FinishRequested()))
        simulation.wait_until(lambda: state.phase == "finished", lambda: "the end of the run")
        credits = [state.ledger.get_credit(node_id) for node_id in state.nodes.keys() - state.flags.keys()]
        assert all(credit.final and not credit.void for credit in credits)
