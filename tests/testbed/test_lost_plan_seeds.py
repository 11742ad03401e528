"""Replicas whose relays of the plan are cut off ask the supervisor in time, whatever uplinks the stage reports."""

from swarmpipe.protocol.round_schedule import MIN_SEED_COUNT
from swarmpipe.testbed.scenario import EmulationTable, Scenario, SwarmTable
from swarmpipe.testbed.simulation.settings import MINIMAL_MODEL, SimulationSettings
from tests.testbed.trust_cases import Case

STEP_INTERVAL_S = 16.0


def test_partition_of_the_seeds_at_the_cutoff_fails_no_round(tmp_path):
    run = MINIMAL_MODEL | {"stage_count": 2, "step_interval_s": STEP_INTERVAL_S, "rebalance_after_s": 1e6}
    scenario = Scenario(
        seed=1,
        duration_s=1000,
        run=run | {"sequence_chunk_count": 1, "weight_gradient_slice_count": 0, "tile_rows": 16},
        emulation=EmulationTable(model="20b", hop_s=16, time_scale=12),
        swarm=SwarmTable(replicas_per_stage=[3, 12]),
    )
    constants = {("swarmpipe.protocol.round_schedule", "MAX_SEEDED_BYTES"): 0}
    case = Case(SimulationSettings(scenario=scenario, constants=constants), tmp_path)
    with case.enter_environment():
        case.oracle.listeners.remove(case.boundary.check_entry)  # It expects no penalty without its own faults.
        case.start_swarm()
        case.wait_for_steps(2)
        world = case.world
        seeds = world.workers[-1].worker.replica.averager.round.plan.replicas[:MIN_SEED_COUNT]
        machines = [world.machines[case.state.nodes[contact.node_id].account] for contact in seeds]
        others = [machine for machine in world.machines.values() if machine not in machines]
        world.phase_actions["round_started"] = lambda _: case.faults.cut_links(machines, others)
        case.wait_until(lambda: case.oracle.step >= 3, lambda: "step 3", 300.0)
    assert not case.list_events("round_restarted")
    assert case.oracle.save_times[-1] - case.oracle.save_times[-2] < 1.25 * STEP_INTERVAL_S
