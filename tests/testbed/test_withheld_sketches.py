"""Colluders that withhold their sketches from one aggregator cost it neither its tiles nor its duty."""

from swarmpipe.protocol.peer_messages import Sketches
from swarmpipe.testbed.scenario import EmulationTable, Scenario, SwarmTable
from swarmpipe.testbed.simulation.settings import MINIMAL_MODEL, SimulationSettings
from swarmpipe.worker.averaging.averager import Averager
from tests.testbed.trust_cases import Case

REPLICA_COUNT = 16


def test_aggregator_gets_the_time_to_serve_the_inputs_that_it_had_to_open(tmp_path, monkeypatch):
    """It opens 15 inputs, which are 5% of a stage of 300. OPENED_PERIOD scales that to a stage that is cheap to run."""
    run = MINIMAL_MODEL | {"stage_count": 2, "rebalance_after_s": 1e6, "tile_rows": 16}
    scenario = Scenario(
        seed=1,
        duration_s=1000,
        run=run | {"sequence_chunk_count": 1, "weight_gradient_slice_count": 0},
        emulation=EmulationTable(model="20b", hop_s=16, time_scale=12),
        swarm=SwarmTable(replicas_per_stage=[3, REPLICA_COUNT]),
    )
    constants = {("swarmpipe.coordinator.audit.tile_replays", "OPENED_PERIOD"): 1}
    case = Case(SimulationSettings(scenario=scenario, constants=constants), tmp_path)
    create_sketches = Averager.create_sketches

    async def withhold_sketches(averager, aggregator_id, *arguments):
        is_withheld = aggregator_id == victim_id != averager.context.node_id
        return Sketches([]) if is_withheld else await create_sketches(averager, aggregator_id, *arguments)

    with case.enter_environment():
        case.start_swarm()
        case.wait_for_steps(2)
        victim_id = case.state.stages[1].optimizer.tiles[0].aggregator_id
        monkeypatch.setattr(Averager, "create_sketches", withhold_sketches)
        case.wait_for_steps(2)
    assert case.state.stages[1].optimizer.tiles[0].aggregator_id == victim_id
    assert not (case.list_events("tiles_rejected") or case.list_events("offense_recorded"))
