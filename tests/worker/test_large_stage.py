"""The paths that only a large stage takes give the same bits as the resident ones."""

import asyncio
import contextlib
import errno
import itertools
import threading
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from swarmpipe.compression.tiles import encode_tile
from swarmpipe.config.defaults import create_config
from swarmpipe.model.accumulator import PartialAccumulator, expand_sums
from swarmpipe.model.layout import create_initial_weights, create_layout
from swarmpipe.model.native_operations import NativeOperations
from swarmpipe.model.stage import StageExecutor
from swarmpipe.native.kernels import list_instruction_sets
from swarmpipe.optimization.local import encode_local_update
from swarmpipe.protocol.blobs import Blob, hash_chunks
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.replication.checkpoints import Checkpoints
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.storage.mapped_chunks import MAX_HEAP_BYTES
from swarmpipe.storage.spill import HeapBudget
from swarmpipe.worker import memory
from swarmpipe.worker.audit.evidence import EvidenceStore
from swarmpipe.worker.auditor import WorkerReplayer
from swarmpipe.worker.pipeline.kept_passes import PROTECTED_TRACE_COUNT, KeptPasses
from swarmpipe.worker.saver import Saver

CONFIG = create_config({"model": "tiny", "stage_count": 3, "tile_rows": 64, "snapshot_steps": 3})
LAYOUT = create_layout(CONFIG, 1)


def create_tiles(seed, bits):
    generator = np.random.default_rng(seed)
    shapes = [(tile.row_count, tile.column_count) for tile in LAYOUT.tiles]
    return Blob([encode_tile(generator.standard_normal(shape, np.float32), bits) for shape in shapes])


def create_resident_weights():
    saved = SavedWeights(LAYOUT)
    saved.reset(0, create_initial_weights(LAYOUT))
    return saved


def test_weights_read_from_the_snapshot_equal_resident_ones(tmp_path):
    resident, mapped, checkpoints = create_resident_weights(), SavedWeights(LAYOUT), Checkpoints(tmp_path, LAYOUT)
    checkpoints.create_initial_step(mapped)
    history = [StepSummary(0, 0.0, b"", resident.root)]
    expected = [resident.read_weights(0)]
    for step in range(1, 11):
        update = create_tiles(step, CONFIG.optimizer.published_bits)
        checkpoints.put_update(step, update)
        for saved in (resident, mapped):
            saved.advance(StepSummary(step, 0.01, update.root, b""), update)
        history.append(StepSummary(step, 0.01, update.root, resident.root))
        if checkpoints.is_snapshot_step(step):
            checkpoints.put_snapshot(mapped)
        assert mapped.root == resident.root
        expected.append(resident.read_weights(step))
        assert mapped.oldest_step == max(0, step - CONFIG.revertible_step_count)
        for read_step in range(mapped.oldest_step, step + 1):
            assert np.array_equal(mapped.read_weights(read_step), expected[read_step])
    assert np.array_equal(Checkpoints(tmp_path, LAYOUT).restore(history), expected[-1])


@pytest.mark.parametrize("stage_index", range(3))
@pytest.mark.parametrize("precision", ["fp32", "bf16"])
def test_partial_accumulator_matches_each_matrix_of_a_full_one(stage_index, precision):
    layout, generator = create_layout(CONFIG, stage_index), np.random.default_rng(0)
    executor = StageExecutor(layout, precision)
    executor.load_weights(create_initial_weights(layout))
    tokens = generator.integers(CONFIG.model.vocabulary_size, size=(2, 32))
    values = generator.standard_normal((2, 32, CONFIG.model.width), np.float32)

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


def test_only_the_excess_goes_to_disk_from_the_newest_long_lived_blob_on(tmp_path):
    store, size = EvidenceStore(tmp_path), MAX_HEAP_BYTES
    budget, values = store.heap_budget, itertools.count()
    budget.max_bytes = 6 * size

    def create_chunks():
        return [bytes([next(values)]) * size for _ in range(2)]

    def count_heap_chunks():
        assert all(hash_chunks(blob.chunks) == blob.digests for blob in blobs)
        return [sum(type(chunk) is bytes for chunk in blob.chunks) for blob in blobs]

    blobs = [budget.create_blob(create_chunks(), is_long_lived) for is_long_lived in (True, True, False)]
    budget.spill_excess(needed_bytes=size)
    assert count_heap_chunks() == [2, 1, 2]
    blobs.append(store.register_chunks(create_chunks()))
    assert count_heap_chunks() == [2, 0, 2, 2]
    budget.reserve_bytes(owner := Blob([]), 3 * size)
    assert count_heap_chunks() == [0, 0, 2, 1]
    del owner, blobs[2]
    blobs += [store.register_chunks(create_chunks()) for _ in range(2)]
    assert count_heap_chunks() == [0, 0, 1, 2, 2]


def test_blob_beyond_the_budget_stays_on_the_heap_while_the_disk_is_full(tmp_path, monkeypatch):
    store, chunks = EvidenceStore(tmp_path), [bytes(MAX_HEAP_BYTES + 1)]
    monkeypatch.setattr("tempfile.TemporaryFile", mock.Mock(side_effect=OSError(errno.ENOSPC, "No space left")))
    assert store.register_chunks(chunks).chunks == chunks


@pytest.mark.parametrize("precision", ["int8", "bf16"])
def test_updates_and_loads_have_the_same_bits_on_several_threads(monkeypatch, precision):
    monkeypatch.setattr("swarmpipe.model.tile_threads.MIN_SHARED_TILE_SIZE", 0)
    weights, inputs = create_initial_weights(LAYOUT), np.random.default_rng(0).standard_normal((1, 32, 64), np.float32)
    results = []
    for thread_count in (1, 4):
        monkeypatch.setattr("swarmpipe.native.kernels.SETTINGS.thread_count", thread_count)
        executor = StageExecutor(LAYOUT, precision)
        executor.load_weights(weights)
        results.append((executor.forward(inputs).tobytes(), list(encode_local_update(LAYOUT, weights))))
    assert results[0] == results[1]


def test_audit_displaces_updates_before_the_last_traces(tmp_path):
    budget = HeapBudget(4 * MAX_HEAP_BYTES, tmp_path)
    update, kept_passes = budget.create_blob([bytes(2 * MAX_HEAP_BYTES)]), KeptPasses(LAYOUT, budget)
    for _ in range(PROTECTED_TRACE_COUNT + 1):
        kept_passes.add(mock.Mock())
    context = mock.Mock(changes=mock.AsyncMock(), announce_other_job=contextlib.nullcontext)
    context.evidence.heap_budget, context.evidence.replay_lock = budget, asyncio.Lock()
    context.compute.run = mock.AsyncMock(side_effect=lambda urgency, kind, function: function())
    replayer = WorkerReplayer(context, mock.Mock(kept_passes=kept_passes), is_screen=False)

    async def count_traces():
        async with replayer.reserve_memory(2 * MAX_HEAP_BYTES):
            return len(kept_passes)

    assert asyncio.run(count_traces()) == PROTECTED_TRACE_COUNT
    assert update.chunks.heap_bytes == 0


def test_hash_of_a_step_leaves_the_tile_threads_to_local_updates(monkeypatch):
    monkeypatch.setattr("swarmpipe.model.tile_threads.MIN_SHARED_TILE_SIZE", 0)
    monkeypatch.setattr("swarmpipe.native.kernels.SETTINGS.thread_count", 4)
    thread_ids = set()

    def compute_tile(result, update, tile):
        thread_ids.add(threading.get_ident())
        return np.zeros(tile.size, np.float32)

    Saver._hash_step(SimpleNamespace(context=SimpleNamespace(layout=LAYOUT), _compute_tile=compute_tile), None, None)
    assert thread_ids == {threading.get_ident()}


@pytest.mark.parametrize(
    ("total_gb", "cap_gb", "usable_gb"), [(16, 0, 11.12), (16, 20, 13.6), (30, 14, 13.3), (30, 2, 0)]
)
def test_heap_budget_is_what_the_stage_leaves_of_the_machine_and_the_cap(monkeypatch, total_gb, cap_gb, usable_gb):
    monkeypatch.setattr(memory, "read_memory", lambda: SimpleNamespace(total_bytes=total_gb * 1e9))
    layout = create_layout(create_config({"model": "20b", "stage_count": 24}), 1)
    expected = max(0, usable_gb * 1e9 - memory.estimate_memory_bytes(layout, "int8"))
    assert memory.get_heap_budget_bytes(layout, "int8", cap_gb * 1e9 or None) == pytest.approx(expected)


@pytest.mark.parametrize("stage_index", range(3))
def test_bfloat16_sums_are_the_rounded_float32_sums_on_every_instruction_set(stage_index):
    config = create_config({"model": "tiny", "stage_count": 3, "norm_gains": True, "feed_forward_width": 400})
    layout, generator = create_layout(config, stage_index), np.random.default_rng(0)
    tokens = generator.integers(config.model.vocabulary_size, size=(8, 128))
    values = generator.standard_normal((8, 128, config.model.width), np.float32)
    initial = (generator.standard_normal(layout.parameter_count, np.float32).view(np.uint32) >> 16).astype(np.uint16)

    def add_gradient(sums, instruction_set, thread_count):
        executor = StageExecutor(layout, "int8", operations=NativeOperations("int8", instruction_set, thread_count))
        executor.load_weights(create_initial_weights(layout))
        if layout.is_last:
            executor.backward_loss(values, tokens, sums)
        else:
            executor.backward(tokens if layout.is_first else values, values, sums)
        return sums

    bits = add_gradient(expand_sums(initial), "portable", 1).view(np.uint32)
    expected = (bits + 0x7FFF + (bits >> 16 & 1)) >> 16
    assert not np.array_equal(expected, initial)
    for thread_count, instruction_set in enumerate(list_instruction_sets(), 1):
        assert np.array_equal(add_gradient(initial.copy(), instruction_set, thread_count), expected)


def test_opened_step_outlasts_later_steps_and_snapshots_without_a_copy(tmp_path):
    saved, checkpoints = SavedWeights(LAYOUT), Checkpoints(tmp_path, LAYOUT)
    checkpoints.create_initial_step(saved)
    for step in range(1, 13):
        update = create_tiles(step, CONFIG.optimizer.published_bits)
        saved.advance(StepSummary(step, 0.01, update.root, b""), update)
        if checkpoints.is_snapshot_step(step):
            checkpoints.put_snapshot(saved)
        if step == 2:
            expected = saved.read_weights(step)
            with mock.patch.object(saved, "read_weights", side_effect=AssertionError):
                read_tile = saved.open_step(step)
    assert saved.oldest_step > 2
    assert np.array_equal(np.concatenate(list(map(read_tile, LAYOUT.tiles))), expected)
