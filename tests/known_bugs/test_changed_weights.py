"""Open bugs by which saved weights or optimizer states differ from those of the honest work."""

import pytest

from swarmpipe.protocol.encoding import decode
from swarmpipe.protocol.work import Admission, WeightsManifest
from swarmpipe.testbed.cheaters.standing_auditors import PartnerTileForger
from swarmpipe.testbed.scenario import CheaterGroup
from swarmpipe.worker.pipeline.trainer import Trainer
from tests.coordinator.scripted_stage import ScriptedStage
from tests.known_bugs.marks import mark_open
from tests.testbed.copy_cases import start_copy_case
from tests.testbed.test_exact_sum_cases import record_stage_records
from tests.testbed.test_tile_attack_cases import STANDING_AUDITORS
from tests.testbed.trust_cases import start_case
from tests.worker.pipeline_network import Network


@mark_open("only a tile's aggregator and auditor have its latest optimizer state")
def test_optimizer_state_survives_the_departure_of_its_aggregator_and_auditor():
    stage = ScriptedStage()
    stage.save_steps(4)
    tile = stage.state.stages[1].optimizer.tiles[0]
    for node_id in (tile.aggregator_id, tile.backup_holder_id):
        stage.supervisor.roster.remove_member(node_id, "disconnected")
    stage.save_steps(6)
    lineage = stage.state.stages[1].optimizer
    assert (lineage.reset_count, lineage.rollback_count) == (0, 0)


@mark_open("nobody repeats a hop whose replica fails after it has passed on the gradient")
def test_batch_is_saved_in_all_stages_or_none_after_a_crash_with_an_unsaved_hop(tmp_path):
    network = Network(tmp_path, [1, 1, 2, 1], 1)
    network.run_until()
    network.kill_node(next(node for node in network.stages[2] if node.trainer.hops))
    network.run_until(timeout_s=60.0)
    assert network.list_saved_batches() in ([[0]] * 4, [[]] * 4)


@pytest.mark.known_bug
@mark_open("exclusion follows receipts, and not the updates in local weights")
def test_gradient_whose_local_weights_held_a_dropped_update_is_not_saved(tmp_path, monkeypatch):
    local_update_ids, finish_pass = {}, Trainer.finish_pass

    def record_local_updates(trainer, hop, stage_pass):
        manifest = decode(b"".join(trainer.weights.manifest.chunks), WeightsManifest)
        update_ids = {signed.read(Admission).update_id for signed in manifest.admissions}
        local_update_ids[trainer.context.node_id, hop.batch_id] = update_ids
        return finish_pass(trainer, hop, stage_pass)

    monkeypatch.setattr(Trainer, "finish_pass", record_local_updates)
    cheaters = [CheaterGroup(strategy="zero_activation", stage=0, start_s=6.0)]
    with start_copy_case(tmp_path, 4, cheaters=cheaters, local_steps=4) as case:
        records = record_stage_records(case)
        case.wait_for_flag()
        case.wait_for_steps(1)
        checked_count = len(records)
        case.wait_for_steps(4)  # An update that is unsaved by then is stale.
    saved_ids = {update.update_id for record in records for work in record.work for update in work.updates}
    saved_hops = [
        (work.node_id, batch_id)
        for record in records[:checked_count]
        for work in record.work
        for update in work.updates
        for batch_id in update.batch_ids
    ]
    assert [hop for hop in saved_hops if local_update_ids[hop] - saved_ids] == []


@pytest.mark.known_bug
@mark_open("a forger knows that its partner audits the tile again")
def test_forged_tile_with_a_partner_as_standing_auditor_is_not_saved(tmp_path, monkeypatch):
    forged_tiles, compute_aggregate = set(), PartnerTileForger.compute_aggregate

    def record_forgery(averager, tile, *arguments):
        result = compute_aggregate(averager, tile, *arguments)
        if tile.index == averager.candidate_index and averager.forged_step == averager.context.saved_step + 1:
            forged_tiles.add((averager.forged_step, tile.index, averager.context.node_id))
        return result

    monkeypatch.setattr(PartnerTileForger, "compute_aggregate", record_forgery)
    for seed in range(1, 5):  # A forged tile can get a new auditor.
        (directory := tmp_path / str(seed)).mkdir()
        forged_tiles.clear()
        with start_case(directory, "standing_auditor_forgery", STANDING_AUDITORS, [3, 6], seed, count=2) as case:
            records = record_stage_records(case)
            case.wait_for_steps(10)
        saved_tiles = {(item.step, i, tile.aggregator_id) for item in records for i, tile in enumerate(item.tiles)}
        assert forged_tiles.isdisjoint(saved_tiles)
