"""Three referees in the simulator, one of which is lost without closing its connections."""

import pytest
from swarmpipe.verification.evidence_directory import find_evidence_path, has_evidence

from swarmpipe.runlog.entries import FinishRequested
from swarmpipe.runlog.referees import assign_stages
from swarmpipe.testbed.scenario import CheaterGroup, Scenario, SwarmTable
from swarmpipe.testbed.simulation.nodes import operate_run
from swarmpipe.testbed.simulation.run import Simulation
from swarmpipe.testbed.simulation.settings import MINIMAL_MODEL, SimulationSettings
from swarmpipe.verification.evidence_format import read_evidence_id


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
        assert [0 in stages for stages in assign_stages(2, 3)] == [True, True, False]
        world.kill_machine(lost, is_silent=True)
        simulation.wait_until(lambda: state.flags and state.evaluated_step > 0, lambda: "a flag and a loss")
        [flag] = state.flags.values()
        assert world.machines[state.nodes[flag.node_id].account].node.cheat and has_evidence(other.directory, flag)

        world.start_machine(lost)
        simulation.wait_until(lambda: has_evidence(lost.directory, flag), lambda: "the copy of the evidence")
        assert read_evidence_id(find_evidence_path(lost.directory, flag.node_id, flag)) == flag.evidence_id
        world.kill_machine(other, is_silent=True)
        world.scheduler.environment.create_task(operate_run(world, FinishRequested()))
        simulation.wait_until(lambda: state.phase == "finished", lambda: "the end of the run")
        credits = [state.ledger.get_credit(node_id) for node_id in state.nodes.keys() - state.flags.keys()]
        assert all(credit.final and not credit.void for credit in credits)
