"""Stage operations on arrays in a GPU's memory, with the kernels of native/gpu/kernels.cu."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from swarmpipe.config.types import Arithmetic
from swarmpipe.model.accumulator import get_sum_type
from swarmpipe.model.gpu.arrays import (
    DeviceArray,
    allocate_array,
    divide_up,
    map_columns,
    open_sums,
    run_kernel,
    upload_array,
)
from swarmpipe.model.gpu.attention import split_head_groups
from swarmpipe.model.gpu.driver import THREAD_COUNT, Device
from swarmpipe.model.gpu.integer_operands import TILE_SIZE, DeviceOperand
from swarmpipe.model.native_operations import GAIN_SUM_ROWS, TRACE_BYTES, TRACE_ROWS, PackedTrace
from swarmpipe.model.operations import Chunk, Indices, Role
from swarmpipe.runtime.arrays import Floats

SUM_LANES = 16  # as in native/formulas.h
MEAN_TILE_SIZE = 16 * THREAD_COUNT  # as in native/gpu/layers.h
PRODUCT_NAMES = {  # by whether the left and the right operand are transposed views
    (False, True): "multiply_by_transpose",
    (False, False): "multiply",
    (True, False): "multiply_transpose",
}


class DeviceOperations:
    """Implements Operations with the bits of NativeOperations. Only values that are not finite can differ."""

    def __init__(self, device: Device, arithmetic: Arithmetic) -> None:
        self.arithmetic = arithmetic
        self._device = device
        self._operand_type = np.dtype(np.float32 if arithmetic == "fp32" else np.uint16)

    def allocate_floats(self, *shape: int) -> DeviceArray:
        return allocate_array(self._device, shape)

    def create_weights(self, row_count: int, column_count: int) -> DeviceArray:
        (weights := self.create_heads(row_count, column_count)).clear()
        return weights

    def create_sums(self, parameter_count: int) -> DeviceArray:
        (sums := allocate_array(self._device, [parameter_count], get_sum_type(self.arithmetic))).clear()
        return sums

    def clear_sums(self, sums: DeviceArray) -> None:
        sums.clear()

    def import_array(self, values: NDArray[np.floating[Any]]) -> DeviceArray:
        return upload_array(self._device, values)

    def export_array(self, values: DeviceArray) -> Floats:
        return np.asarray(values)

    def create_zeros(self, row_count: int, column_count: int) -> DeviceArray:
        (zeros := self.allocate_floats(row_count, column_count)).clear()
        return zeros

    def copy_array(self, values: DeviceArray) -> DeviceArray:
        return values.copy()

    def create_heads(self, row_count: int, column_count: int) -> DeviceArray:
        return allocate_array(self._device, (row_count, column_count), self._operand_type)

    def assign_array(self, target: DeviceArray, values: DeviceArray | Floats) -> None:
        target.assign_values(values if isinstance(values, DeviceArray) else self.import_array(values))

    def pack_trace(self, values: DeviceArray) -> DeviceArray | PackedTrace:
        row_count, width = values.shape
        if self.arithmetic != "int8" or width % SUM_LANES:
            return values
        words = self.allocate_floats(divide_up(row_count, TRACE_ROWS), TRACE_ROWS + TRACE_BYTES // 4 * width)
        self._map_trace("pack_trace", values, words, self._compute_means(values, values, width))
        return PackedTrace(words, values.shape)

    def unpack_trace(self, trace: DeviceArray | PackedTrace) -> DeviceArray:
        if not isinstance(trace, PackedTrace):
            return trace
        self._map_trace("unpack_trace", values := self.allocate_floats(*trace.shape), trace.data)
        return values

    def join_chunks(self, chunks: Sequence[DeviceArray], sequence_count: int) -> DeviceArray:
        joined, start = self.allocate_floats(sum(map(len, chunks)), chunks[0].shape[1]), 0
        for index in range(sequence_count):
            for chunk in chunks:
                count = len(chunk) // sequence_count
                joined[start : start + count].assign_values(chunk[index * count : (index + 1) * count])
                start += count
        return joined

    def add_array(self, target: DeviceArray, values: DeviceArray) -> None:
        target.assign_values(values, accumulate=True)

    def gather_rows(self, weights: DeviceArray, indices: Indices) -> DeviceArray:
        rows = self.allocate_floats(len(indices), weights.shape[1])
        map_columns(
            self._device, "gather_rows", rows.shape, [rows, weights, self._upload_indices(indices, len(weights))]
        )
        return rows

    def accumulate_rows(self, accumulator: DeviceArray | Floats, indices: Indices, rows: DeviceArray) -> None:
        """Each thread adds all terms of its sums in order, which atomic operations would not."""
        target_rows, counts = np.unique(indices, return_counts=True)
        tables = [
            self._upload_indices(target_rows, len(accumulator)),
            self._upload_indices(np.append(0, np.cumsum(counts)), len(rows) + 1),
            self._upload_indices(np.argsort(indices, kind="stable"), len(rows)),
        ]
        with open_sums(self._device, accumulator) as sums:
            map_columns(self._device, "add_rows", (len(target_rows), rows.shape[1]), [sums, rows, *tables])

    def multiply(self, left: DeviceArray, right: DeviceArray) -> DeviceArray:
        self._multiply_into(product := self.allocate_floats(len(left), right.shape[1]), left, right, accumulate=False)
        return product

    def accumulate_product(self, accumulator: DeviceArray | Floats, left: DeviceArray, right: DeviceArray) -> None:
        with open_sums(self._device, accumulator) as sums:
            self._multiply_into(sums, left, right, accumulate=True)

    def create_operand(self, index_count: int, depth: int, role: Role = "left") -> DeviceOperand:
        return DeviceOperand(self._device, index_count, depth, role)

    def normalize(
        self, inputs: DeviceArray, gains: DeviceArray, epsilon: float, outputs: DeviceArray | None = None
    ) -> DeviceArray:
        outputs = self.allocate_floats(*inputs.shape) if outputs is None else outputs
        squares = self._compute_means(inputs, inputs, len(gains))
        map_columns(self._device, "normalize", inputs.shape, [inputs, gains, outputs, squares], scalar=epsilon)
        return outputs

    def differentiate_norm(
        self, inputs: DeviceArray, gains: DeviceArray, epsilon: float, gradient: DeviceArray, *, is_learned: bool
    ) -> DeviceArray:
        width = len(gains)
        squares, products = (
            self._compute_means(inputs, inputs, width),
            self._compute_means(inputs, gradient, width, gains),
        )
        sums = self.allocate_floats(is_learned * divide_up(len(inputs), GAIN_SUM_ROWS), width)
        grid = width // SUM_LANES, len(sums), 1
        run_kernel(self._device, "sum_gain_gradients", grid, [inputs, gradient, sums, squares], scalar=epsilon)
        arrays = [inputs, gains, gradient, squares, products]
        map_columns(self._device, "differentiate_norm", inputs.shape, arrays, scalar=epsilon)
        return sums

    def rotate_heads(self, rows: DeviceArray, rotary: DeviceArray, direction: int) -> None:
        shape = len(rows), rows.shape[1] // rotary.shape[1], rotary.shape[1] // 2
        map_columns(self._device, "rotate_heads", shape, [rows, rotary], [direction])

    def attend(self, heads: DeviceArray, chunk: Chunk, width: int, head_width: int) -> DeviceArray:
        outputs = self.allocate_floats(chunk.row_count, width)
        for groups in split_head_groups(self._device, heads, chunk, width, head_width):
            groups.attend(outputs)
        return outputs

    def differentiate_attention(
        self, heads: DeviceArray, chunk: Chunk, head_width: int, gradient: DeviceArray, head_gradient: DeviceArray
    ) -> None:
        rounded = self._round_operand(gradient)
        for groups in split_head_groups(self._device, heads, chunk, gradient.shape[1], head_width):
            groups.differentiate(rounded, head_gradient)

    def apply_gate(self, projections: DeviceArray) -> DeviceArray:
        return self._apply_gate(projections, None, None)

    def differentiate_gate(self, projections: DeviceArray, gradient: DeviceArray) -> tuple[DeviceArray, DeviceArray]:
        return self._apply_gate(projections, None, gradient, gradient), projections

    def apply_expert_gate(self, projections: DeviceArray, scales: Floats) -> DeviceArray:
        return self._apply_gate(projections, scales, None)

    def differentiate_expert_gate(
        self, projections: DeviceArray, gradient: DeviceArray, scales: Floats
    ) -> tuple[DeviceArray, DeviceArray, Floats]:
        hidden, scale_terms = self._apply_gate(projections, scales, gradient), self.allocate_floats(len(gradient))
        self._map_rows("sum_row_products", SUM_LANES, [hidden, gradient, scale_terms])
        return hidden, projections, np.asarray(scale_terms).reshape(scales.shape)

    def compute_cross_entropy(self, logits: DeviceArray, targets: Indices, scale: float) -> tuple[Floats, DeviceArray]:
        indices, losses = self._upload_indices(targets, logits.shape[1]), self.allocate_floats(len(logits))
        self._map_rows("compute_cross_entropy", SUM_LANES, [logits, indices, losses], scale)
        return np.asarray(losses), logits

    def sum_words(self, values: DeviceArray) -> NDArray[np.uint32]:
        """Return for each row the sum of its values' bits, modulo 2^32."""
        self._map_rows("sum_words", 32, [values, sums := allocate_array(self._device, [len(values)], np.uint32)])
        return np.asarray(sums)

    def _apply_gate(
        self,
        projections: DeviceArray,
        scales: Floats | None,
        gradient: DeviceArray | None,
        hidden: DeviceArray | None = None,
    ) -> DeviceArray:
        hidden = self.allocate_floats(len(projections), projections.shape[1] // 2) if hidden is None else hidden
        factors = None if scales is None else self.import_array(scales.reshape(len(projections)))
        map_columns(self._device, "apply_gate", hidden.shape, [projections, hidden, factors, gradient])
        return hidden

    def _upload_indices(self, indices: Indices, limit: int) -> DeviceArray:
        if len(indices) and not 0 <= indices.min() <= indices.max() < limit:
            raise ValueError(f"indices from {indices.min()} to {indices.max()} are outside {limit=}")
        return upload_array(self._device, indices, np.int32)

    def _compute_means(
        self, first: DeviceArray, second: DeviceArray, width: int, gains: DeviceArray | None = None
    ) -> DeviceArray:
        """Return the mean of first * second * gains over each segment of width columns."""
        means = self.allocate_floats(len(first), first.shape[1] // width)
        segment_count = min(THREAD_COUNT // SUM_LANES, max(1, MEAN_TILE_SIZE >> (width - 1).bit_length()))
        grid = divide_up(len(means) * means.shape[1], segment_count), 1, 1
        run_kernel(self._device, "compute_mean_products", grid, [first, second, means, gains], [segment_count])
        return means

    def _map_rows(self, name: str, row_thread_count: int, arrays: Sequence[DeviceArray], scalar: float = 0.0) -> None:
        grid = divide_up(len(arrays[0]) * row_thread_count, THREAD_COUNT), 1, 1
        run_kernel(self._device, name, grid, arrays, scalar=scalar)

    def _map_trace(self, name: str, *arrays: DeviceArray) -> None:
        run_kernel(self._device, name, (divide_up(arrays[0].shape[1], THREAD_COUNT), len(arrays[1]), 1), arrays)

    def _round_operand(self, values: DeviceArray) -> DeviceArray:
        return values if values.dtype == self._operand_type else values.copy(self._operand_type)

    def _multiply_into(self, target: DeviceArray, left: DeviceArray, right: DeviceArray, *, accumulate: bool) -> None:
        if (left.shape[1], target.shape) != (len(right), (len(left), right.shape[1])):
            raise ValueError(f"the product of shape={left.shape} and {right.shape} does not have shape={target.shape}")
        name = PRODUCT_NAMES[left.strides[1] != 1, right.strides[1] != 1]
        operands = [self._round_operand(item if item.strides[1] == 1 else item.T) for item in (left, right)]
        grid = divide_up(len(target), TILE_SIZE), divide_up(target.shape[1], TILE_SIZE), 1
        run_kernel(self._device, f"{name}_{8 * self._operand_type.itemsize}", grid, [*operands, target], [accumulate])
