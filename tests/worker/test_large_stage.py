"""The paths that only a large stage takes give the same bits as the resident ones."""

import itertools
from types import SimpleNamespace

import numpy as np
import pytest

from swarmpipe.compression.tiles import encode_tile
from swarmpipe.config.run import create_config
from swarmpipe.model.accumulator import PartialAccumulator
from swarmpipe.model.layout import create_initial_weights, create_layout
from swarmpipe.model.stage import StageExecutor
from swarmpipe.optimization.local import encode_local_update
from swarmpipe.protocol.audit_messages import RetainEvidence
from swarmpipe.protocol.blobs import Blob, hash_chunks
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.replication.checkpoints import Checkpoints
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.storage.mapped_chunks import MAX_HEAP_BYTES
from swarmpipe.worker.audit import evidence
from swarmpipe.worker.audit.evidence import EvidenceStore
from swarmpipe.worker.pipeline.trainer import Trainer

CONFIG = create_config({"model": "tiny", "stage_count": 3, "tile_rows": 64, "snapshot_steps": 3})
LAYOUT = create_layout(CONFIG, 1)


@pytest.fixture(autouse=True)
def make_every_stage_large(monkeypatch):
    monkeypatch.setattr("swarmpipe.model.layout.MAX_RESIDENT_PARAMETERS", 0)


def create_tiles(seed, bits):
    generator = np.random.default_rng(seed)
    shapes = [(tile.row_count, tile.column_count) for tile in LAYOUT.tiles]
    return Blob([encode_tile(generator.standard_normal(shape, np.float32), bits) for shape in shapes])


def create_resident_weights():
    saved = SavedWeights(LAYOUT)
    saved.reset(0, create_initial_weights(LAYOUT))
    return saved


def test_resident_stage_rebuilds_earlier_steps_bit_for_bit(monkeypatch):
    monkeypatch.undo()
    saved = create_resident_weights()
    expected = [saved.read_weights(0)]
    for step in range(1, 11):
        update = create_tiles(step, CONFIG.published_bits)
        saved.advance(StepSummary(step, 0.01, update.root, b""), update)
        expected.append(saved.read_weights(step))
        assert saved.oldest_step == max(0, step - CONFIG.revertible_step_count)
        for read_step in range(saved.oldest_step, step + 1):
            assert np.array_equal(saved.read_weights(read_step), expected[read_step])


def test_weights_read_from_the_snapshot_equal_resident_ones(tmp_path):
    resident, mapped, checkpoints = create_resident_weights(), SavedWeights(LAYOUT), Checkpoints(tmp_path, LAYOUT)
    checkpoints.create_initial_step(mapped)
    history = [StepSummary(0, 0.0, b"", resident.root)]
    expected = [resident.read_weights(0)]
    for step in range(1, 11):
        update = create_tiles(step, CONFIG.published_bits)
        checkpoints.put_update(step, update)
        for saved in (resident, mapped):
            saved.advance(StepSummary(step, 0.01, update.root, b""), update)
        history.append(StepSummary(step, 0.01, update.root, resident.root))
        if checkpoints.is_snapshot_step(step):
            checkpoints.put_snapshot(mapped)
        assert mapped._values.size == 0
        assert mapped.root == resident.root
        expected.append(resident.read_weights(step))
        assert mapped.oldest_step == max(0, step - CONFIG.revertible_step_count)
        for read_step in range(mapped.oldest_step, step + 1):
            assert np.array_equal(mapped.read_weights(read_step), expected[read_step])
    assert np.array_equal(Checkpoints(tmp_path, LAYOUT).restore(history), resident.take_weights())


@pytest.mark.parametrize("stage_index", range(3))
@pytest.mark.parametrize("precision", ["fp32", "fp64"])
def test_partial_accumulator_matches_each_matrix_of_a_full_one(stage_index, precision):
    layout, generator = create_layout(CONFIG, stage_index), np.random.default_rng(0)
    executor = StageExecutor(layout, precision)
    executor.load_weights(create_initial_weights(layout))
    tokens = generator.integers(CONFIG.vocabulary_size, size=(2, 32))
    values = generator.standard_normal((2, 32, CONFIG.width), np.float32)

    def run_backward(accumulator):
        if layout.is_last:
            return executor.backward_loss(values, tokens, accumulator)[0]
        return executor.backward(tokens if layout.is_first else values, values, accumulator)

    expected = np.zeros(layout.parameter_count, np.float32)
    expected_input_gradient = run_backward(expected)
    for tile in layout.tiles:
        partial = PartialAccumulator(layout, [tile])
        assert np.array_equal(run_backward(partial), expected_input_gradient)
        assert len(partial.gradients) == 1
        np.testing.assert_allclose(partial.get_tile(tile).ravel(), expected[tile.start : tile.stop], 1e-5, 1e-7)


def test_offset_is_recomputed_with_the_digests_that_it_was_signed_with(tmp_path):
    context = SimpleNamespace(
        config=CONFIG,
        layout=LAYOUT,
        precision="fp32",
        device="cpu",
        view=SimpleNamespace(rate_factor=1.0),
        evidence=EvidenceStore(tmp_path),
    )
    trainer = Trainer(context, create_resident_weights(), itertools.count())
    header, offsets = SimpleNamespace(batch_ids=[0]), []
    for seed in range(2):
        tiles = create_tiles(seed, CONFIG.update_bits)
        trainer.updates += (SimpleNamespace(update_id=tiles.root, tiles=tiles, header=header),)
        trainer.load_local_weights(0)
        offsets.append(trainer.weights.offset)
    assert offsets[0].root != offsets[1].root
    for offset in offsets:
        assert not isinstance(offset.chunks, list)
        assert hash_chunks(offset.chunks) == offset.digests


def test_large_tensors_go_to_disk_only_beyond_their_heap_limit(tmp_path):
    size = MAX_HEAP_BYTES + 1
    store = EvidenceStore(tmp_path)
    store.heap_budget.max_bytes = 2 * size
    blobs = [store.register_chunks([bytes([index]) * size]) for index in range(3)]
    assert [type(blob.chunks[0]) for blob in blobs] == [bytes, bytes, memoryview]
    assert not evidence.list_spillable(blobs)
    del blobs[0]
    assert type(store.register_chunks([bytes(size)]).chunks[0]) is bytes


def test_only_checked_tiles_of_saved_rounds_are_kept(tmp_path):
    store, roots, expected = EvidenceStore(tmp_path), [], create_tiles(0, CONFIG.update_bits)
    store.advance(0, -1)
    for sequence in range(2):
        tiles = store.register(create_tiles(sequence, CONFIG.update_bits))
        header, header_blob = SimpleNamespace(sequence=sequence), store.register(Blob([bytes([sequence])]))
        update = SimpleNamespace(
            update_id=header_blob.root, header=header, header_blob=header_blob, tiles=tiles, hop_records=header_blob
        )
        store.retain_update(update, [])
        roots.append(tiles.root)
    for round_step, tile_index in itertools.product((1, 2), (2, 3)):
        store.retain_aggregate(round_step, tile_index, [store.register(Blob([bytes([round_step, tile_index])]))])
    del tiles, update
    store.apply_retention(RetainEvidence([], first_sequence=2))
    store.advance(1, 0)
    store.release_unchecked_tiles(0, {2})
    saved_chunks, unsaved_chunks = (store.get(root).chunks for root in roots)
    assert {index: chunk for index, chunk in enumerate(saved_chunks) if chunk} == {2: expected.chunks[2]}
    assert all(unsaved_chunks)
    held = [key for key in itertools.product((1, 2), (2, 3)) if store.get(Blob([bytes(key)]).root)]
    assert held == [(1, 2), (2, 2), (2, 3)]
    store.advance(5, 1)
    assert not any(map(store.get, roots))


@pytest.mark.parametrize("precision", ["int8", "bf16"])
def test_updates_and_loads_have_the_same_bits_on_several_threads(monkeypatch, precision):
    monkeypatch.setattr("swarmpipe.model.tile_threads.MIN_SHARED_TILE_SIZE", 0)
    weights, inputs = create_initial_weights(LAYOUT), np.random.default_rng(0).standard_normal((1, 32, 64), np.float32)
    results = []
    for thread_count in (1, 4):
        monkeypatch.setattr("swarmpipe.model.hardware._thread_count", thread_count)
        executor = StageExecutor(LAYOUT, precision)
        executor.load_weights(weights)
        results.append((executor.forward(inputs).tobytes(), list(encode_local_update(LAYOUT, weights))))
    assert results[0] == results[1]


@pytest.mark.parametrize(("total_gb", "cap_gb", "expected_gb"), [(16, 0, 0), (30, 0, 9), (30, 14, 2), (30, 8, 0)])
def test_heap_budget_follows_the_machine_and_the_volunteers_cap(monkeypatch, total_gb, cap_gb, expected_gb):
    monkeypatch.setattr(evidence, "read_memory", lambda: SimpleNamespace(total_bytes=total_gb * 1e9))
    assert evidence.get_heap_budget_bytes(cap_gb * 1e9 or None) == pytest.approx(expected_gb * 1e9)
