"""The memory of full-size stages, on a driver that only counts their allocations."""

import ctypes
import itertools
from unittest import mock

import numpy as np
import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.model.gpu import card as card_module
from swarmpipe.model.gpu import driver
from swarmpipe.model.gpu.card import RESERVED_BYTES, Card
from swarmpipe.model.layout import count_replay_traces, create_layout, get_trace_size
from swarmpipe.model.stage import StageExecutor
from swarmpipe.worker.pipeline.scheduler import MAX_FORWARD_PASS_COUNT

FREE_BYTES = {8: 7.4e9, 12: 11.6e9}  # of a card with that many GiB, after the driver and a desktop


class CountingLibrary:
    def __init__(self):
        self._addresses = itertools.count(1 << 40, 1 << 32)

    def __getattr__(self, name):
        def call_function(*arguments):
            if name in ("cuMemAllocAsync", "cuDeviceGetCount", "cuDeviceGetAttribute"):
                arguments[0]._obj.value = next(self._addresses) if name == "cuMemAllocAsync" else 8
            elif name == "cuMemcpyDtoH_v2" and arguments[2].value < 1 << 20:  # the logits of a router
                ctypes.memset(arguments[0], 0, arguments[2].value)
            return 0

        return call_function


def start_pass(executor, chunk_count):
    config, layout = executor.layout.config, executor.layout
    stage_pass = executor.start_pass(config.model.sequence_length, keeps_traces=True)
    for _ in range(chunk_count):
        rows, tokens = create_chunk(config)
        stage_pass.forward_loss(rows, tokens) if layout.is_last else stage_pass.forward(
            tokens if layout.is_first else rows
        )
    return stage_pass


def create_chunk(config):
    shape = 1, config.model.sequence_length // config.pipeline.sequence_chunk_count
    return np.zeros((*shape, config.model.width), np.float32), np.zeros(shape, np.int64)


def run_backward(stage_pass, chunk_count):
    for _ in range(chunk_count):
        stage_pass.backward(None if stage_pass.layout.is_last else create_chunk(stage_pass.layout.config)[0])


def load_weights(executor, directions):
    values = np.zeros(max(tile.size for tile in executor.layout.tiles), np.float32)
    executor.load_tiles(lambda tile: values[: tile.size], directions)


def load_stage(layout, operations, directions=("forward", "backward")):
    executor = StageExecutor(layout, "int8", operations=operations)
    load_weights(executor, directions)
    return executor, operations.create_sums(layout.parameter_count)


def run_test_hop(layout, operations):
    """Allocate like compute_hop_digests, without its hashes and its hop on the CPU."""
    if isinstance(operations, card_module.DeviceOperations):
        (executor, sums), count = load_stage(layout, operations), layout.config.pipeline.sequence_chunk_count
        run_backward(stage_pass := start_pass(executor, count), count)
        for add_slice in stage_pass.list_gradient_slices(sums):
            add_slice()
    return {}


@pytest.mark.parametrize(("gibibytes", "stage_index"), [(8, 0), (8, 1), (8, 23), (12, 1)])
def test_busiest_moment_of_a_20b_replica_fits_its_card(monkeypatch, gibibytes, stage_index):
    monkeypatch.setattr(driver.ctypes, "CDLL", lambda _: CountingLibrary())
    monkeypatch.setattr(driver, "KERNELS_PATH", mock.Mock())
    monkeypatch.setattr(card_module, "compute_hop_digests", run_test_hop)
    monkeypatch.setattr(Card, "verify_sample", lambda *_: None)
    layout = create_layout(
        config := create_config({"model": "20b", "stage_count": 24, "vocabulary_size": 49152}), stage_index
    )
    card, count = Card(device := driver.Device("cuda")), config.pipeline.sequence_chunk_count
    device.memory_bytes = FREE_BYTES[gibibytes]
    operations, card.trainer = card.open_trainer(layout), mock.Mock()
    executor, _sums = load_stage(layout, operations)
    forward_count = 0 if layout.is_last else card.count_free_bytes() // get_trace_size(layout)
    passes = [start_pass(executor, count - (index < MAX_FORWARD_PASS_COUNT)) for index in range(forward_count)]
    for _ in range(config.pipeline.max_open_pass_count):
        passes.append(start_pass(executor, count))
    for stage_pass in passes[forward_count:]:
        run_backward(stage_pass, count - 1)
    assert device.peak_bytes <= device.memory_bytes - RESERVED_BYTES
    assert layout.is_last or forward_count >= 3
    if not (replay_operations := card.open_replay(layout)):
        assert gibibytes == 8
        return
    kept_count = card.trainer.release_traces.call_args.args[0] // get_trace_size(layout)
    del passes[min(kept_count, forward_count) : -1], stage_pass
    replay_executor, _replay_sums = load_stage(layout, replay_operations, ["forward"])
    passes += [start_pass(replay_executor, count) for _ in range(count_replay_traces(replay_executor.layout))]
    load_weights(replay_executor, ["backward"])
    run_backward(passes[-1], count)
    assert device.peak_bytes <= device.memory_bytes - RESERVED_BYTES
