"""The layers that own weights, and the operands of their weight gradients."""

import functools
from collections.abc import Callable, Iterator, Sequence
from typing import Protocol

import numpy as np

from swarmpipe.model.accumulator import Accumulator, get_gradient
from swarmpipe.model.layout import Matrix
from swarmpipe.model.operations import Array, Chunk, Indices, Operations
from swarmpipe.runtime.arrays import Floats

GradientSlice = Callable[[], None]

MAX_SLICE_PARAMETERS = 1 << 26  # about 2% of a 20b hop


class Layer(Protocol):
    matrices: Sequence[Matrix]
    weights: Array

    def load_rows(self, matrix: Matrix, first_row: int, values: Floats) -> None: ...

    def create_slices(
        self, chunks: Sequence[tuple[Array, ...]], sequence_count: int, accumulator: Accumulator
    ) -> Iterator[GradientSlice]:
        """Yield functions that add the weight gradient of the operands that each chunk recorded."""


class WeightGradients:
    """Receives the operands of one pass's weight gradients. Without an accumulator it keeps them for list_slices."""

    def __init__(self, accumulator: Accumulator | None) -> None:
        self._accumulator = accumulator
        self._operands: dict[Layer, dict[Chunk, tuple[Array, ...]]] = {}

    def record(self, layer: Layer, chunk: Chunk, *operands: Array) -> None:
        """The caller must not modify operands afterwards."""
        if self._accumulator is None:
            self._operands.setdefault(layer, {})[chunk] = operands
        else:
            for add_slice in layer.create_slices([operands], chunk.sequence_count, self._accumulator):
                add_slice()

    def list_slices(self, accumulator: Accumulator) -> list[GradientSlice]:
        slices: list[GradientSlice] = []
        while self._operands:
            layer, chunks = self._operands.popitem()
            operands = [chunks[chunk] for chunk in sorted(chunks)]
            functions = layer.create_slices(operands, next(iter(chunks)).sequence_count, accumulator)
            slices += map(_release_after_call, functions)
        return slices


class Linear:
    """One or more matrices with the same input, applied as a single matrix."""

    def __init__(self, operations: Operations, matrices: Sequence[Matrix]) -> None:
        self.matrices = matrices
        self.weights = operations.create_weights(sum(matrix.row_count for matrix in matrices), matrices[0].column_count)
        self._operations = operations

    def load_rows(self, matrix: Matrix, first_row: int, values: Floats) -> None:
        first_row += self._get_first_row(matrix)
        self._operations.store_weights(self.weights[first_row : first_row + len(values)], values)

    def forward(self, inputs: Array) -> Array:
        return self._operations.multiply(inputs, self.weights.T)

    def compute_input_gradient(self, gradient: Array) -> Array:
        return self._operations.multiply(gradient, self.weights)

    def create_slices(
        self, chunks: Sequence[tuple[Array, ...]], sequence_count: int, accumulator: Accumulator
    ) -> Iterator[GradientSlice]:
        """The operands are the gradient of the outputs, and the inputs."""

        def add_rows(target: Floats, first_row: int) -> None:
            rows = slice(first_row, first_row + len(target))
            gradient = _join_chunks(self._operations, [chunk[0][:, rows] for chunk in chunks], sequence_count)
            inputs = _join_chunks(self._operations, [chunk[1] for chunk in chunks], sequence_count)
            self._operations.accumulate_product(target, gradient.T, inputs)

        for matrix in self.matrices:
            if (target := get_gradient(accumulator, matrix)) is not None:
                slice_rows = max(1, MAX_SLICE_PARAMETERS // matrix.column_count)
                for row in range(0, matrix.row_count, slice_rows):
                    yield functools.partial(add_rows, target[row : row + slice_rows], self._get_first_row(matrix) + row)

    def _get_first_row(self, matrix: Matrix) -> int:
        return (matrix.start - self.matrices[0].start) // matrix.column_count


class Embedding:
    def __init__(self, operations: Operations, matrix: Matrix) -> None:
        self.matrices: Sequence[Matrix] = [matrix]
        self.weights = operations.create_weights(matrix.row_count, matrix.column_count)
        self._operations = operations

    def load_rows(self, matrix: Matrix, first_row: int, values: Floats) -> None:
        self._operations.store_weights(self.weights[first_row : first_row + len(values)], values)

    def forward(self, indices: Indices) -> Array:
        return self._operations.gather_rows(self.weights, indices)

    def create_slices(
        self, chunks: Sequence[tuple[Array, ...]], sequence_count: int, accumulator: Accumulator
    ) -> Iterator[GradientSlice]:
        """The operands are the gradient of the outputs, and the tokens [sequences, tokens of the chunk]."""

        def add_rows(target: Floats) -> None:
            gradient = _join_chunks(self._operations, [chunk[0] for chunk in chunks], sequence_count)
            self._operations.accumulate_rows(target, np.hstack([chunk[1] for chunk in chunks]).reshape(-1), gradient)

        if (target := get_gradient(accumulator, self.matrices[0])) is not None:
            yield functools.partial(add_rows, target)


class Norm:
    """RMSNorm of each segment of width columns. The gains are 1 plus the stored matrix, or 1 without one."""

    def __init__(self, operations: Operations, matrix: Matrix | None, width: int, epsilon: float) -> None:
        self.matrices: Sequence[Matrix] = [matrix] if matrix else []
        self.weights = operations.import_array(np.ones(width, np.float32))
        self._operations = operations
        self._epsilon = epsilon

    def load_rows(self, matrix: Matrix, first_row: int, values: Floats) -> None:
        self.weights = self._operations.import_array(1 + values[0])

    def forward(self, inputs: Array, outputs: Array | None = None) -> Array:
        return self._operations.normalize(inputs, self.weights, self._epsilon, outputs)

    def backward(self, inputs: Array, gradient: Array, chunk: Chunk, gradients: WeightGradients) -> None:
        """Replace gradient by that of inputs."""
        is_learned = bool(self.matrices)
        sums = self._operations.differentiate_norm(inputs, self.weights, self._epsilon, gradient, is_learned=is_learned)
        if is_learned:
            gradients.record(self, chunk, sums)

    def create_slices(
        self, chunks: Sequence[tuple[Array, ...]], sequence_count: int, accumulator: Accumulator
    ) -> Iterator[GradientSlice]:
        """The operand is rows of partial sums."""

        def add_rows(target: Floats) -> None:
            sums = _join_chunks(self._operations, [chunk[0] for chunk in chunks], sequence_count)
            self._operations.accumulate_rows(target, np.zeros(len(sums), np.int64), sums)

        if (target := get_gradient(accumulator, self.matrices[0])) is not None:
            yield functools.partial(add_rows, target)


def _join_chunks(operations: Operations, chunks: Sequence[Array], sequence_count: int) -> Array:
    return chunks[0] if len(chunks) == 1 else operations.join_chunks(chunks, sequence_count)


def _release_after_call(function: GradientSlice) -> GradientSlice:
    """The result frees the operands of function when called, even if the caller keeps it."""
    functions = [function]
    return lambda: functions.pop()()
