"""Stage operations on numpy arrays, with the kernels of native/kernels.c."""

import contextlib
from collections.abc import Callable, Iterator, Sequence
from types import ModuleType
from typing import Any, NamedTuple, cast

import numpy as np
from numpy.typing import NDArray

from swarmpipe.config.types import Arithmetic
from swarmpipe.model.accumulator import get_sum_type
from swarmpipe.model.integer_operands import IntegerOperand
from swarmpipe.model.operations import Array, Chunk, Indices, Role
from swarmpipe.model.threads import GetArguments, run_ranges
from swarmpipe.native.kernels import load_kernels
from swarmpipe.runtime.arrays import Floats, Sums
from swarmpipe.runtime.buffer_pool import POOL
from swarmpipe.runtime.stopwatch import count_time

Weights = NDArray[np.float32 | np.uint16]  # uint16 holds bfloat16

GAIN_SUM_ROWS = 32  # as in native/formulas.h
TRACE_ROWS, TRACE_BYTES = 32, 28  # the bytes of one column of that many rows, as in native/traces.h
VALUE_WORK = 64  # the multiply-adds that take as long as one value of a kernel that memory bandwidth limits
MIN_BAND_SIZE = 128  # each band of a product packs the other operand again


class PackedTrace(NamedTuple):
    data: Array  # one row for every TRACE_ROWS rows of values
    shape: tuple[int, ...]  # of the values


class KernelCall(NamedTuple):
    name: str
    arrays: list[NDArray[Any]]
    numbers: list[float]


class _CallRecorder(list[KernelCall]):
    def __getattr__(self, name: str) -> Callable[..., None]:
        def record_call(*arguments: Any) -> None:
            arrays = [item for item in arguments if isinstance(item, np.ndarray)]
            self.append(KernelCall(name, arrays, list(arguments[len(arrays) :])))

        return record_call


class NativeOperations:
    """Implements Operations. Results depend on arithmetic alone, not on instruction_set or thread_count.

    With "int8", linear layers use create_operand, and attention and the embedding remain in bfloat16.
    """

    def __init__(self, arithmetic: Arithmetic, instruction_set: str, thread_count: int = 1) -> None:
        self.arithmetic = arithmetic
        self.thread_count = thread_count
        self.kernels = load_kernels(instruction_set)
        self._is_bfloat16 = arithmetic != "fp32"
        self.is_recordable = arithmetic != "int8" and thread_count == 1  # int8 passes also compute with numpy.

    @contextlib.contextmanager
    def record_calls(self) -> Iterator[list[KernelCall]]:
        """Collect the kernel calls instead of running them."""
        kernels, self.kernels = self.kernels, cast(ModuleType, calls := _CallRecorder())
        try:
            yield calls
        finally:
            self.kernels = kernels

    def create_weights(self, row_count: int, column_count: int) -> Weights:
        return np.zeros((row_count, column_count), np.uint16 if self._is_bfloat16 else np.float32)

    def create_sums(self, parameter_count: int) -> Sums:
        return np.zeros(parameter_count, get_sum_type(self.arithmetic))

    def clear_sums(self, sums: Sums) -> None:
        self._map_rows(self.kernels.clear_values, sums.view(np.float32).reshape(-1, 8))  # Widths divide by 16.

    def allocate_floats(self, *shape: int) -> Floats:
        return POOL.allocate_floats(*shape)

    def import_array(self, values: NDArray[np.floating[Any]]) -> Floats:
        return np.ascontiguousarray(values, np.float32)

    def export_array(self, values: Floats) -> Floats:
        return values

    def create_zeros(self, row_count: int, column_count: int) -> Floats:
        zeros = POOL.allocate_floats(row_count, column_count)
        self._map_rows(self.kernels.clear_values, zeros)
        return zeros

    def copy_array(self, values: Floats) -> Floats:
        copy = POOL.allocate_floats(*values.shape)
        self.assign_array(copy, values)
        return copy

    def create_heads(self, row_count: int, column_count: int) -> Weights:
        return POOL.allocate_array((row_count, column_count), np.uint16 if self._is_bfloat16 else np.float32)

    def assign_array(self, target: Weights, values: Floats) -> None:
        if target.dtype == np.uint16:
            self._map_rows(self.kernels.compact_values, values, target.view(np.uint8))
        else:
            self._map_rows(self.kernels.copy_values, target, values, numbers=(False,))

    def pack_trace(self, values: Floats) -> Floats | PackedTrace:
        if self.arithmetic != "int8" or values.shape[1] % 16:  # Only heads narrower than 8 give such a width.
            return values
        shape = -(-len(values) // TRACE_ROWS), 4 * TRACE_ROWS + TRACE_BYTES * values.shape[1]
        trace = PackedTrace(np.empty(shape, np.uint8), values.shape)
        self._map_trace(self.kernels.pack_trace, values, trace)
        return trace

    def unpack_trace(self, trace: Floats | PackedTrace) -> Floats:
        if not isinstance(trace, PackedTrace):
            return trace
        values = POOL.allocate_floats(*trace.shape)
        self._map_trace(self.kernels.unpack_trace, values, trace)
        return values

    def expand_array(self, values: Weights) -> Floats:
        if values.dtype == np.float32:
            return values.view(np.float32)
        floats = POOL.allocate_floats(*values.shape)
        self._map_rows(self.kernels.expand_values, values.view(np.uint8), floats)
        return floats

    def join_chunks(self, chunks: Sequence[Floats], sequence_count: int) -> Floats:
        column_count = chunks[0].shape[1]
        joined = np.concatenate([chunk.reshape(sequence_count, -1, column_count) for chunk in chunks], axis=1)
        return joined.reshape(-1, column_count)

    def add_array(self, target: Floats, values: Floats) -> None:
        self._map_rows(self.kernels.copy_values, target, values, numbers=(True,))

    def gather_rows(self, weights: Weights, indices: Indices) -> Floats:
        self.kernels.gather_rows(weights, indices, rows := POOL.allocate_floats(len(indices), weights.shape[1]))
        return rows

    def accumulate_rows(self, accumulator: Weights, indices: Indices, rows: Floats) -> None:
        if accumulator.dtype == np.float32:
            self.kernels.add_rows(accumulator, indices, rows)
            return
        row_indices, positions = np.unique(indices, return_inverse=True)  # each row is rounded once
        self.kernels.add_rows(sums := self.expand_array(accumulator[row_indices]), positions, rows)
        self.assign_array(halves := np.empty(sums.shape, np.uint16), sums)
        accumulator[row_indices] = halves

    def multiply(self, left: Floats, right: Weights) -> Floats:
        product = POOL.allocate_floats(len(left), right.shape[1])
        self._multiply_into(product, left, right, accumulate=False)
        return product

    def accumulate_product(self, accumulator: Floats, left: Floats, right: Floats) -> None:
        self._multiply_into(accumulator, left, right, accumulate=True)

    def create_operand(self, index_count: int, depth: int, role: Role = "left") -> IntegerOperand:
        return IntegerOperand(self.kernels, self.thread_count, index_count, depth, role)

    def normalize(self, inputs: Floats, gains: Floats, epsilon: float, outputs: Floats | None = None) -> Floats:
        outputs = POOL.allocate_floats(*inputs.shape) if outputs is None else outputs

        def get_arguments(start: int, stop: int) -> tuple[Any, ...]:
            return inputs[start:stop], gains, outputs[start:stop], epsilon

        self._map_ranges(self.kernels.normalize, get_arguments, inputs)
        return outputs

    def differentiate_norm(
        self, inputs: Floats, gains: Floats, epsilon: float, gradient: Floats, *, is_learned: bool
    ) -> Floats:
        sums = self.create_zeros(is_learned * -(-len(inputs) // GAIN_SUM_ROWS), len(gains))

        def get_arguments(start: int, stop: int) -> tuple[Any, ...]:
            band_sums = sums[start // GAIN_SUM_ROWS : -(-stop // GAIN_SUM_ROWS)]
            return inputs[start:stop], gains, gradient[start:stop], band_sums, epsilon

        self._map_ranges(self.kernels.differentiate_norm, get_arguments, inputs)
        return sums

    def rotate_heads(self, rows: Floats, rotary: Floats, direction: int) -> None:
        self._map_ranges(
            self.kernels.rotate_heads, lambda start, stop: (rows[start:stop], rotary, start, direction), rows
        )

    def attend(self, heads: Floats, chunk: Chunk, width: int, head_width: int) -> Floats:
        outputs = POOL.allocate_floats(chunk.row_count, width)
        self._map_head_groups(self.kernels.attend, chunk, head_width, heads, outputs)
        return outputs

    def differentiate_attention(
        self, heads: Floats, chunk: Chunk, head_width: int, gradient: Floats, head_gradient: Floats
    ) -> None:
        self._map_head_groups(self.kernels.differentiate_attention, chunk, head_width, heads, gradient, head_gradient)

    def apply_gate(self, projections: Floats) -> Floats:
        hidden = POOL.allocate_floats(len(projections), projections.shape[1] // 2)
        self._map_rows(self.kernels.apply_gate, projections, hidden)
        return hidden

    def differentiate_gate(self, projections: Floats, gradient: Floats) -> tuple[Floats, Floats]:
        self._map_rows(self.kernels.differentiate_gate, projections, gradient)
        return gradient, projections

    def apply_expert_gate(self, projections: Floats, scales: Floats) -> Floats:
        hidden = POOL.allocate_floats(len(projections), projections.shape[1] // 2)
        self._map_rows(self.kernels.apply_expert_gate, projections, scales, hidden)
        return hidden

    def differentiate_expert_gate(
        self, projections: Floats, gradient: Floats, scales: Floats
    ) -> tuple[Floats, Floats, Floats]:
        scale_terms = np.empty_like(scales)
        self._map_rows(self.kernels.differentiate_expert_gate, projections, scales, gradient, scale_terms)
        return gradient, projections, scale_terms

    def compute_cross_entropy(self, logits: Floats, targets: Indices, scale: float) -> tuple[Floats, Floats]:
        losses = np.empty(len(logits), np.float32)
        self._map_rows(self.kernels.compute_cross_entropy, logits, targets, losses, numbers=(scale,))
        return losses, logits

    def _map_ranges(self, kernel: Callable[..., None], get_arguments: GetArguments, rows: NDArray[Any]) -> None:
        run_ranges(kernel, get_arguments, len(rows), VALUE_WORK * rows.size, self.thread_count, GAIN_SUM_ROWS)

    def _map_rows(self, kernel: Callable[..., None], *arrays: NDArray[Any], numbers: tuple[float, ...] = ()) -> None:
        self._map_ranges(kernel, lambda start, stop: (*[array[start:stop] for array in arrays], *numbers), arrays[0])

    def _map_trace(self, kernel: Callable[..., None], values: Floats, trace: PackedTrace) -> None:
        def get_arguments(start: int, stop: int) -> tuple[Any, ...]:
            return values[start * TRACE_ROWS : stop * TRACE_ROWS], trace.data[start:stop]

        run_ranges(kernel, get_arguments, len(trace.data), VALUE_WORK * values.size, self.thread_count)

    @count_time("attention")
    def _map_head_groups(self, kernel: Callable[..., None], chunk: Chunk, head_width: int, *arrays: Floats) -> None:
        heads, rows = arrays[:2]
        group_count = chunk.sequence_count * (heads.shape[1] - rows.shape[1]) // (2 * head_width)

        def get_arguments(start: int, stop: int) -> tuple[Any, ...]:
            return *arrays, chunk.sequence_count, chunk.start, head_width, self._is_bfloat16, start, stop

        run_ranges(kernel, get_arguments, group_count, 2 * rows.size * chunk.stop, self.thread_count)

    @count_time("products")
    def _multiply_into(self, target: Floats, left: Floats, right: Weights, *, accumulate: bool) -> None:
        is_tall = target.shape[0] >= target.shape[1]

        def get_arguments(start: int, stop: int) -> tuple[Any, ...]:
            band = slice(start, stop)
            operands = (left[band], right, target[band]) if is_tall else (left, right[:, band], target[:, band])
            return *operands, accumulate, self._is_bfloat16

        work = len(left) * right.size
        run_ranges(self.kernels.multiply, get_arguments, max(target.shape), work, self.thread_count, MIN_BAND_SIZE)
