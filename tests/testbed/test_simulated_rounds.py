"""Rounds of production workers in the simulator, while links among them are cut or their relays fail."""

import contextlib

import pytest
from msgspec.structs import replace

from swarmpipe.coordinator.supervisor.lab_copy import TileForwarder
from swarmpipe.protocol.peer_messages import RelayDocument
from swarmpipe.referee import candidates
from swarmpipe.replication.download import download_update
from swarmpipe.testbed.scenario import Scenario, SwarmTable
from swarmpipe.testbed.simulation.run import Simulation
from swarmpipe.testbed.simulation.settings import MINIMAL_MODEL, SimulationSettings, get_polling_constants

STEP_INTERVAL_S = 2.0


@contextlib.contextmanager
def start_simulation(directory, replica_counts, constants=None, step_count=2):
    run = {**MINIMAL_MODEL, "stage_count": 2, "step_interval_s": STEP_INTERVAL_S, "max_window_size": 1}
    run |= {"rebalance_after_s": 1e6}
    scenario = Scenario(duration_s=200, run=run, swarm=SwarmTable(replicas_per_stage=replica_counts))
    settings = SimulationSettings(scenario=scenario, constants=get_polling_constants(0.1) | (constants or {}))
    simulation = Simulation(settings, directory)
    simulation.oracle.listeners.remove(simulation.boundary.check_entry)  # it expects no penalty without faults
    with simulation.enter_environment():
        simulation.start_swarm()
        save_steps(simulation, step_count)
        yield simulation


def save_steps(simulation, step_count, timeout_s=None):
    last_step = simulation.oracle.step + step_count
    simulation.wait_until(lambda: simulation.oracle.step >= last_step, lambda: f"step {last_step}", timeout_s)


def list_token_counts(simulation):
    return [stage.token_count for stage in simulation.oracle.state.stages]


def assert_training_continues(simulation):
    for _ in range(5):
        save_steps(simulation, 1, timeout_s=30)
    token_counts = list_token_counts(simulation)
    save_steps(simulation, 3, timeout_s=60)
    assert all(later > earlier for earlier, later in zip(token_counts, list_token_counts(simulation), strict=True))


@pytest.mark.parametrize(
    ("replica_counts", "cut_counts", "phase"),
    [
        ([5, 5], [2, 2], "round_started"),
        ([5, 5], [2, 2], "TilesAggregated"),
        ([6, 6], [3, 3], "round_started"),
        ([3, 7], [0, 4], "round_started"),
    ],
    ids=["minority", "minority_during_publication", "halves", "majority_of_one_stage"],
)
def test_side_with_three_hosts_in_every_stage_trains_during_a_partition(tmp_path, replica_counts, cut_counts, phase):
    with start_simulation(tmp_path, replica_counts) as simulation:
        world = simulation.world
        stages = [[item for item in world.workers if item.node.stage_index == index] for index in range(2)]
        inside = [machine for machines, count in zip(stages, cut_counts, strict=True) for machine in machines[:count]]
        outside = [machine for machine in world.workers if machine not in inside]
        world.phase_actions[phase] = lambda machine: simulation.faults.cut_links(inside, outside)
        assert_training_continues(simulation)


@pytest.mark.parametrize("are_relays_lost", [False, True])
def test_replicas_get_the_plan_from_peers_or_else_from_the_supervisor(tmp_path, are_relays_lost):
    constants = {("swarmpipe.protocol.round_schedule", "MAX_SEEDED_BYTES"): 0}
    with start_simulation(tmp_path, [3, 7], constants) as simulation:
        network, records = simulation.world.network, []
        for machine in simulation.world.workers if are_relays_lost else ():
            machine.worker.endpoint.register(RelayDocument, lambda *_: None, ["worker"])
        simulation.oracle.listeners.append(lambda entry, saved: records.extend(saved[1:]))
        save_steps(simulation, 2)
        assert network.message_counts["RelayDocument"]
        assert bool(network.message_counts["DocumentMissing"]) == are_relays_lost
        assert {work.delivered_share for record in records for work in record.work if work.updates} == {1.0}


def test_replicas_connect_to_the_first_aggregators_before_their_round(tmp_path):
    with start_simulation(tmp_path, [3, 18], step_count=0) as simulation:
        workers = [machine.worker for machine in simulation.world.workers if machine.node.stage_index == 1]
        simulation.wait_until(lambda: workers[0].replica.context.saved_step == 0, lambda: "step 0", 1.0)
        node_ids = {contact.node_id for contact in workers[0].replica.context.view.first_aggregators}

        def are_connected():
            return all(worker.endpoint.get_connection(n) for worker in workers for n in node_ids - {worker.node_id})

        simulation.wait_until(are_connected, lambda: "the connections", 1.0)
        assert not simulation.world.network.message_counts["Contribute"]
        lineage = simulation.oracle.state.stages[1].optimizer
        simulation.wait_until(lambda: any(tile.aggregator_id for tile in lineage.tiles), lambda: "an aggregate", 20.0)
        assert {tile.aggregator_id for tile in lineage.tiles} == node_ids and len(node_ids) < len(workers)


def test_three_connected_hosts_train_while_most_of_their_stage_is_isolated(tmp_path):
    with start_simulation(tmp_path, [3, 7]) as simulation:
        workers = simulation.world.workers
        for machine in [machine for machine in workers if machine.node.stage_index == 1][:4]:
            simulation.faults.cut_links([machine], [other for other in workers if other is not machine])
        assert_training_continues(simulation)


@pytest.mark.parametrize("tile_fault", [None, "lost", "false"])
def test_referee_downloads_only_if_the_aggregators_did_not_send_it_the_saved_tiles(tmp_path, monkeypatch, tile_fault):
    forward_tile, downloads = TileForwarder.forward_tile, []

    def forward_faulty_tile(forwarder, node_id, message):
        if tile_fault is None or message.tile_index:
            forward_tile(forwarder, node_id, message)
        elif tile_fault == "false":
            forward_tile(forwarder, node_id, replace(message, payload=bytes(len(message.payload))))

    def count_download(*arguments):
        downloads.append(arguments)
        return download_update(*arguments)

    monkeypatch.setattr(TileForwarder, "forward_tile", forward_faulty_tile)
    monkeypatch.setattr(candidates, "download_update", count_download)
    with start_simulation(tmp_path, [3, 3], step_count=3) as simulation:
        assert all(list_token_counts(simulation))
    assert bool(downloads) == (tile_fault is not None)
