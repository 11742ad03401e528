"""The signer of an offset cannot know which of its tiles a check compares."""

import itertools

import numpy as np
import pytest

from swarmpipe.compression.tiles import decode_tile, encode_tile
from swarmpipe.protocol.audit_messages import UpdateTask
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.work import Admission
from swarmpipe.verification.sums import select_offset_tiles
from tests.verification.miniature import Miniature
from tests.verification.test_evidence_store import LATE_STEP, apply_retention, get_store, restart_store, sync_passes

FORGED_INDICES = range(3, 40, 6)


def create_forged_task(swarm, factor):
    """Scale FORGED_INDICES of an offset by about factor, with values for which select_offset_tiles omits them all."""
    trainer, bits = swarm.trainers[1], swarm.config.optimizer.offset_bits
    swarm.run_microbatch()
    swarm.close_updates()
    true_chunks, chunks = trainer.weights.offset.chunks, list(trainer.weights.offset.chunks)
    for attempt in itertools.count():
        for tile in map(trainer.layout.tiles.__getitem__, FORGED_INDICES):
            values = decode_tile(true_chunks[tile.index], tile.row_count, tile.column_count, bits)
            chunks[tile.index] = encode_tile(np.roll(values, attempt) * np.float32(factor), bits)
        if set(FORGED_INDICES).isdisjoint(select_offset_tiles(trainer.layout, Blob(chunks).root, chunks)):
            break
    trainer.weights, trainer.encode_offset_tile = None, lambda tile, updates: chunks[tile.index]
    trainer.load_local_weights(0)
    swarm.run_microbatch()
    return UpdateTask(1, swarm.close_updates()[1].signed_header)


@pytest.mark.parametrize("factor", [-1.0, 1e-6])
def test_no_search_among_offsets_hides_a_forged_tile(tmp_path, factor):
    task = create_forged_task(swarm := Miniature(tmp_path, tile_rows=8), factor)
    assert any("of the offset" in swarm.verify(task, seed=bytes([index])).reason for index in range(12))


def test_offset_with_stored_admissions_is_checked_from_the_tiles_that_its_signer_kept(tmp_path):
    swarm = Miniature(tmp_path, tile_rows=16)
    swarm.sign_admission = lambda update_id, is_sampled: swarm.signers[0].sign(Admission(update_id, is_sampled))
    swarm.run_microbatch()
    term, trainer = swarm.close_updates()[1].tiles, swarm.trainers[1]
    kept_indices = select_offset_tiles(trainer.layout, trainer.weights.offset.root, trainer.weights.offset.chunks)
    term.chunks = term.select_chunks(set(kept_indices)).chunks
    swarm.run_microbatch()
    assert not all(term.chunks) and swarm.verify_update(1, trainer.close_update()[0]).outcome == "passed"


def test_term_is_written_once_and_outlasts_its_own_update_on_disk(tmp_path):
    swarm = Miniature(tmp_path, precision="int8", tile_rows=16)
    tasks, term = sync_passes(swarm), swarm.trainers[1].updates[0].tiles
    checked_ids = [task.get_evidence_id() for task in tasks]
    apply_retention(get_store(swarm), LATE_STEP, 0, checked_ids=checked_ids)
    paths = (tmp_path / "evidence-1").rglob("*.blob")
    assert sum(bytes(term.chunks[0]) in path.read_bytes() for path in paths) == 1
    apply_retention(store := restart_store(swarm), 2 * LATE_STEP, 0, checked_ids=checked_ids)
    assert list(map(bytes, store.get(term.root).chunks)) == list(map(bytes, term.chunks))
    assert [swarm.verify(task).outcome for task in tasks] == ["passed"] * 2
