"""A GPU that is tested against this machine's CPU, and the budget of its memory; journal/exact-gpu.md."""

import functools
import gc
import weakref
from collections.abc import Callable
from typing import Any, Protocol

import numpy as np

from swarmpipe.model.gpu.driver import Device, DeviceError, DeviceMemoryError
from swarmpipe.model.gpu.operations import DeviceOperations
from swarmpipe.model.hardware import create_operations
from swarmpipe.model.integer_linear import create_linear
from swarmpipe.model.layout import (
    Matrix,
    StageLayout,
    count_replay_traces,
    get_attention_state_size,
    get_deferred_size,
    get_trace_size,
)
from swarmpipe.model.operations import Array, Chunk, Operations
from swarmpipe.model.self_test import compute_hop_digests, create_test_values
from swarmpipe.runtime.buffer_pool import POOL

RESERVED_BYTES = 300e6  # for the fragments of the driver's pool
MAX_SAMPLE_ROWS, SAMPLE_HEAD_COUNT = 512, 8


class _Sample:
    """A norm, a product and attention at the stage's widths, which use every kind of unit of the card."""

    def __init__(self, layout: StageLayout, operations: Operations) -> None:
        model = layout.config.model
        row_count, self._head_width = min(MAX_SAMPLE_ROWS, model.sequence_length), model.head_width
        self._width = min(model.query_width, SAMPLE_HEAD_COUNT * model.head_width)
        matrix = Matrix("sample", 0, 3 * self._width * model.width, 3 * self._width, model.width, "block")
        self._operations, self._linear = operations, create_linear(operations, [matrix])
        weights = create_test_values(matrix.row_count, model.width) * np.float32(4 * model.width**-0.5)
        self._linear.load_rows(matrix, 0, weights)
        self._inputs = operations.import_array(create_test_values(row_count + 1, model.width)[1:])
        self._gains = operations.import_array(np.ones(model.width, np.float32))

    def compute_checksums(self, sum_words: Callable[[Array], Any]) -> bytes:
        operations, row_count = self._operations, len(self._inputs)
        rows = self._linear.forward(operations.normalize(self._inputs, self._gains, 1e-5))
        operations.assign_array(heads := operations.create_heads(*rows.shape), rows)
        outputs = operations.attend(heads, Chunk(1, row_count, 0, row_count), self._width, self._head_width)
        return b"".join(sum_words(values).tobytes() for values in (rows, outputs))


class Tenant(Protocol):
    """The trainer that keeps its weights on a card."""

    def leave_card(self) -> None: ...

    def release_traces(self, max_bytes: int) -> None: ...


class Card:
    """Use it from one thread. A test that fails raises DeviceError, and the card computes nothing afterwards."""

    def __init__(self, device: Device) -> None:
        self.device = device
        self.trainer: Tenant | None = None
        self._hop_bytes: dict[object, int] = {}  # the peak of each tested stage's hop
        self._sample_key: object = None
        self._compute_sample: Callable[[], bytes] = bytes
        self._expected_sample = b""
        # The arrays of some work live no longer than its operations, and so does its reservation.
        self._reserved_bytes = weakref.WeakKeyDictionary[DeviceOperations, int]()

    def open_trainer(self, layout: StageLayout) -> DeviceOperations:
        """Test the stage, and return the operations of its trainer. Its kept traces get what memory remains."""
        self.evict_trainer()
        byte_count = self.verify_stage(layout) + (layout.config.pipeline.max_open_pass_count - 1) * _get_pass_bytes(
            layout
        )
        byte_count += get_attention_state_size(layout)  # the heads of three forward passes, between their chunks
        if (spare_bytes := self.count_free_bytes() - byte_count) < 0:
            needed_gb, free_gb = ((self.device.memory_bytes - excess) / 1e9 for excess in (spare_bytes, 0))
            message = f"stage {layout.stage_index} needs {needed_gb:.1f} GB on the GPU {self.device.name}"
            self.device.fail(DeviceMemoryError(f"{message}, which has {free_gb:.1f} GB free"))
        return self._reserve_bytes(layout, byte_count)

    def open_replay(self, layout: StageLayout) -> DeviceOperations | None:
        """Return the operations of one replay, or None if the card has failed or is too full."""
        if self.device.failure:
            return None
        if not self._has_replay_memory(layout):
            gc.collect()
        if not self._has_replay_memory(layout):
            return None
        self.verify_stage(layout)
        if not self._has_replay_memory(layout):
            return None
        operations = self._reserve_bytes(layout, self._estimate_replay_bytes(layout))
        if self.trainer:
            self.trainer.release_traces(self.count_free_bytes())
        return operations

    def evict_trainer(self) -> None:
        trainer, self.trainer = self.trainer, None
        if trainer:
            trainer.leave_card()
        self.device.return_memory()

    def verify_stage(self, layout: StageLayout) -> int:
        """Compare a whole hop with the CPU's, once for each shape of a stage. Return the bytes that it took."""
        if (key := _get_shape_key(layout)) not in self._hop_bytes:
            self.device.peak_bytes = used_bytes = self.device.count_used_bytes()
            actual = compute_hop_digests(layout, DeviceOperations(self.device, layout.config.model.arithmetic))
            byte_count = self.device.peak_bytes - used_bytes
            expected = compute_hop_digests(layout, create_operations(layout.config.model.arithmetic))
            POOL.release_free_buffers()
            if names := [name for name in expected if actual[name] != expected[name]]:
                self.report_mismatch(f"the {names[0]} of a test hop")
            self._hop_bytes[key] = byte_count
            self.verify_sample(layout)
        return self._hop_bytes[key]

    def verify_sample(self, layout: StageLayout) -> None:
        """Call this after a computation and before its result is signed.

        The sample finds a lasting fault, which gives both runs of a kernel the same wrong bits.
        """
        if self._sample_key != (key := layout.config.model):
            expected = _Sample(layout, create_operations(key.arithmetic))
            self._expected_sample = expected.compute_checksums(lambda rows: rows.view(np.uint32).sum(1, np.uint32))
            sample = _Sample(layout, operations := DeviceOperations(self.device, layout.config.model.arithmetic))
            self._sample_key = key
            self._compute_sample = functools.partial(sample.compute_checksums, operations.sum_words)
        if self._compute_sample() != self._expected_sample:
            self.report_mismatch("a sample of its work")
        if self.device.has_mismatch():
            self.report_mismatch("one of the two runs of a kernel")

    def _has_replay_memory(self, layout: StageLayout) -> bool:
        """The test of a stage, which measures its memory, needs the whole card."""
        if _get_shape_key(layout) not in self._hop_bytes:
            return not self._reserved_bytes
        return self._estimate_replay_bytes(layout) <= self.count_free_bytes()

    def _estimate_replay_bytes(self, layout: StageLayout) -> int:
        """Unlike the test, a replay has several traces, and in int8 the weights of only one direction.

        Beside a trainer, it takes one of that trainer's open passes.
        """
        byte_count = self._hop_bytes[_get_shape_key(layout)] + (count_replay_traces(layout) - 1) * get_trace_size(
            layout
        )
        if layout.config.model.arithmetic == "int8":
            byte_count -= sum(item.stop - item.start for item in layout.matrices if item.kind == "block")
        if self.trainer and layout.config.pipeline.max_open_pass_count > 1:
            byte_count -= _get_pass_bytes(layout)
        return byte_count

    def _reserve_bytes(self, layout: StageLayout, byte_count: int) -> DeviceOperations:
        self._reserved_bytes[operations := DeviceOperations(self.device, layout.config.model.arithmetic)] = byte_count
        return operations

    def count_free_bytes(self) -> int:
        return int(self.device.memory_bytes - RESERVED_BYTES) - sum(self._reserved_bytes.values())

    def report_mismatch(self, subject: str) -> None:
        name = f"{self.device.name} ({self.device.product_name})"
        self.device.fail(
            DeviceError(f"the GPU {name} computed wrong bits in {subject}; it may be overclocked or faulty")
        )


def open_card(name: str) -> Card | None:
    """Return None for "cpu". Raises UserError if this machine cannot use the device."""
    return None if name == "cpu" else Card(Device(name))


def _get_pass_bytes(layout: StageLayout) -> int:
    """A backward pass frees its trace while the operands of its weight gradient grow."""
    return get_attention_state_size(layout) + max(get_trace_size(layout), get_deferred_size(layout))


def _get_shape_key(layout: StageLayout) -> object:
    config = layout.config
    return config.model, config.pipeline, layout.is_first, layout.is_last, layout.parameter_count
