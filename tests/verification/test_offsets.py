"""Local weights subtract only bounded offsets of admitted updates, or one summed offset as before 0.6.0."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from swarmpipe.compression.tiles import decode_tile, encode_tile
from swarmpipe.optimization.local import combine_updates
from swarmpipe.protocol.audit_messages import ReceiptTask, UpdateTask
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.encoding import decode, encode_blob
from swarmpipe.protocol.work import Admission, WeightsManifest
from swarmpipe.verification.summed_offsets import select_offset_tiles
from swarmpipe.worker.work_items import LocalWeights
from tests.verification.miniature import Miniature
from tests.verification.test_evidence_store import LATE_STEP, apply_retention, get_store, restart_store, sync_passes

FORGED_INDICES = range(3, 40, 6)


def scale_tile(swarm, index, payload, factor, shift=0):
    tile, bits = swarm.trainers[1].layout.tiles[index], swarm.config.optimizer.offset_bits
    values = decode_tile(payload, tile.row_count, tile.column_count, bits)
    return encode_tile(np.roll(values, shift) * np.float32(factor), bits)


def forge_offsets(swarm, forged_index, factor):
    encode_offset = swarm.trainers[1].encode_offset
    swarm.trainers[1].encode_offset = lambda tiles: (
        scale_tile(swarm, index, payload, factor) if index == forged_index else payload
        for index, payload in enumerate(encode_offset(tiles))
    )


@pytest.mark.parametrize("forged_index", range(0, 40, 8))
def test_one_forged_tile_of_an_offset_fails_every_check_of_its_update(tmp_path, forged_index):
    forge_offsets(swarm := Miniature(tmp_path, tile_rows=16), forged_index, -1)
    assert swarm.verify_update(1, swarm.create_updates()[1]).reason == "the offset of update 2 differs from its replay"


def test_unsampled_offset_is_bounded_by_each_check_of_a_pass_that_uses_it(tmp_path):
    forge_offsets(swarm := Miniature(tmp_path), 1, 100)
    assert all("tile 1 of an offset" in swarm.verify(task).reason for task in sync_passes(swarm))


def test_pass_that_uses_another_offset_than_its_update_committed_to_is_convicted(tmp_path):
    (swarm := Miniature(tmp_path)).create_updates()
    trainer = swarm.trainers[1]
    *offsets, last = trainer.weights.offsets
    trainer.load_executor(0, [*offsets, Blob([scale_tile(swarm, 0, last.chunks[0], -1), *last.chunks[1:]])], 1.0)
    assert "differs from its replay" in swarm.verify(create_pass_task(swarm)).reason


def test_offset_is_written_once_and_outlasts_its_own_update_on_disk(tmp_path):
    swarm = Miniature(tmp_path, precision="int8", tile_rows=16)
    tasks, offset = sync_passes(swarm), swarm.trainers[1].updates[0].offset
    checked_ids = [task.get_evidence_id() for task in tasks]
    apply_retention(get_store(swarm), LATE_STEP, 0, checked_ids=checked_ids)
    paths = (tmp_path / "evidence-1").rglob("*.blob")
    assert sum(bytes(offset.chunks[0]) in path.read_bytes() for path in paths) == 1
    apply_retention(restart_store(swarm), 2 * LATE_STEP, 0, checked_ids=checked_ids)
    assert [swarm.verify(task).outcome for task in tasks] == ["passed"] * 2


def create_pass_task(swarm):
    hop = swarm.run_forward()[1]
    get_store(swarm).retain_pass(swarm.config, hop, hop.forward)
    return ReceiptTask(1, hop.forward.signed_receipt)


def create_old_swarm(directory, monkeypatch, **options):
    """Return a swarm whose updates have no offset_root, as before 0.6.0."""
    monkeypatch.setattr("swarmpipe.worker.pipeline.trainer.replace", lambda header, offset_root: header)
    return Miniature(directory, **options)


def test_summed_offset_of_updates_that_have_their_own_is_convicted(tmp_path):
    (swarm := Miniature(tmp_path)).create_updates()
    load_summed_offset(swarm, sum_updates(swarm))
    assert "contradict their updates" in swarm.verify(create_pass_task(swarm)).reason


def sum_updates(swarm):
    trainer = swarm.trainers[1]
    payloads = zip(*(update.tiles.chunks for update in trainer.updates), strict=True)
    return [combine_updates(swarm.config, *pair) for pair in zip(trainer.layout.tiles, payloads, strict=True)]


def load_summed_offset(swarm, chunks):
    """Load the local weights as 0.5.0 did."""
    trainer, register = swarm.trainers[1], get_store(swarm).register
    offset, manifest = register(Blob(chunks)), decode(trainer.weights.manifest.chunks[0], WeightsManifest)
    manifest_blob = register(encode_blob(replace(manifest, summed_offset_root=offset.root)))
    trainer.load_executor(0, [offset], 1.0)
    trainer.weights = LocalWeights(0, manifest_blob, 1.0, trainer.weights.headers, [offset])


@pytest.mark.parametrize("factor", [-1.0, 1e-6])
def test_no_search_among_summed_offsets_hides_a_forged_tile(tmp_path, monkeypatch, factor):
    (swarm := create_old_swarm(tmp_path, monkeypatch, tile_rows=8)).create_updates()
    chunks = list(true_chunks := sum_updates(swarm))
    for attempt in itertools.count():
        for index in FORGED_INDICES:
            chunks[index] = scale_tile(swarm, index, true_chunks[index], factor, attempt)
        if set(FORGED_INDICES).isdisjoint(select_offset_tiles(swarm.trainers[1].layout, Blob(chunks).root, chunks)):
            break
    load_summed_offset(swarm, chunks)
    swarm.run_microbatch()
    task = UpdateTask(1, swarm.close_updates()[1].signed_header)
    assert any("of the offset" in swarm.verify(task, seed=bytes([index])).reason for index in range(12))


def test_summed_offset_is_bounded_in_the_tiles_that_are_not_compared(tmp_path, monkeypatch):
    monkeypatch.setattr("swarmpipe.verification.summed_offsets._draw_tiles", lambda *arguments: [0])
    (swarm := create_old_swarm(tmp_path, monkeypatch)).create_updates()
    first, second, *others = sum_updates(swarm)
    load_summed_offset(swarm, [first, scale_tile(swarm, 1, second, 100), *others])
    assert "tile 1 of an offset" in swarm.verify(create_pass_task(swarm)).reason


def test_summed_offset_with_stored_admissions_is_checked_from_the_tiles_that_its_signer_kept(tmp_path, monkeypatch):
    swarm = create_old_swarm(tmp_path, monkeypatch, tile_rows=16)
    swarm.sign_admission = lambda update_id, is_sampled: swarm.signers[0].sign(Admission(update_id, is_sampled))
    swarm.create_updates()
    load_summed_offset(swarm, chunks := sum_updates(swarm))
    kept_indices = select_offset_tiles(swarm.trainers[1].layout, Blob(chunks).root, chunks)
    for update in swarm.trainers[1].updates:
        update.tiles.chunks = update.tiles.select_chunks(set(kept_indices)).chunks
    assert not all(update.tiles.chunks) and swarm.verify(create_pass_task(swarm)).outcome == "passed"
