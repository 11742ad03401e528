"""The layers that own weights, in floating point. Each implements weight_gradients.Layer."""

import functools
from collections.abc import Iterator, Sequence
from typing import Any, TypeVar, cast

import numpy as np
from numpy.typing import NDArray

from swarmpipe.model.layout import Matrix
from swarmpipe.model.operations import Array, Chunk, Indices, Operations
from swarmpipe.model.weight_gradients import GradientSlice, GradientTerms, WeightGradients, split_rows
from swarmpipe.runtime.arrays import Floats

A = TypeVar("A", bound=NDArray[Any])


def list_row_ranges(matrices: Sequence[Matrix]) -> dict[Matrix, slice]:
    """Return the rows of each of some adjacent matrices in their concatenation."""
    first_rows = {matrix: (matrix.start - matrices[0].start) // matrix.column_count for matrix in matrices}
    return {matrix: slice(row, row + matrix.row_count) for matrix, row in first_rows.items()}


def join_columns(parts: Sequence[A]) -> A:
    """Unlike np.hstack, this does not copy a single part."""
    return parts[0] if len(parts) == 1 else cast(A, np.hstack(parts))


def view_chunk(rows: Array, chunk: Chunk) -> Array:
    """Return [sequences, the chunk's tokens, columns] of the rows of whole sequences."""
    return rows.reshape(chunk.sequence_count, chunk.token_count, -1)[:, chunk.start : chunk.stop]


def assign_chunk(operations: Operations, target: Array, chunk: Chunk, rows: Array) -> None:
    """Set the chunk's part of the rows of whole sequences."""
    if chunk.is_whole:
        operations.assign_array(target, rows)
        return
    sequences = rows.reshape(chunk.sequence_count, chunk.stop - chunk.start, -1)
    for part, values in zip(view_chunk(target, chunk), sequences, strict=True):
        operations.assign_array(part, values)


@functools.cache
def _get_zero_indices(count: int) -> Indices:
    return np.zeros(count, np.int64)


class _FloatTerms:
    """Keeps each chunk's operands as they are."""

    def __init__(self, operations: Operations) -> None:
        self._operations = operations
        self._chunks: dict[Chunk, tuple[Array, ...]] = {}

    def add_chunk(self, chunk: Chunk, *operands: Array) -> None:
        self._chunks[chunk] = operands

    def _join_operand(self, index: int, columns: slice = slice(None)) -> Array:
        parts = [self._chunks[chunk][index][:, columns] for chunk in sorted(self._chunks)]
        if len(parts) == 1:
            return parts[0]
        return self._operations.join_chunks(parts, next(iter(self._chunks)).sequence_count)


class _ProductTerms(_FloatTerms):
    """The operands are the gradient of the outputs, and the inputs."""

    def __init__(self, operations: Operations, row_ranges: dict[Matrix, slice]) -> None:
        super().__init__(operations)
        self._row_ranges = row_ranges

    def create_slices(self, matrix: Matrix, target: Floats) -> Iterator[GradientSlice]:
        for row, rows in split_rows(target):
            yield functools.partial(self._add_product, rows, self._row_ranges[matrix].start + row)

    def _add_product(self, target: Floats, first_row: int) -> None:
        gradient = self._join_operand(0, slice(first_row, first_row + len(target)))
        self._operations.accumulate_product(target, gradient.T, self._join_operand(1))


class _RowTerms(_FloatTerms):
    """The operands are rows and, unless the matrix has a single row, their indices in it [sequences, tokens]."""

    def create_slices(self, matrix: Matrix, target: Floats) -> Iterator[GradientSlice]:
        yield functools.partial(self._add_rows, target)

    def _add_rows(self, target: Floats) -> None:
        rows = self._join_operand(0)
        indices = [tokens for chunk in sorted(self._chunks) for tokens in self._chunks[chunk][1:]]
        flat_indices = join_columns(indices).reshape(-1) if indices else _get_zero_indices(len(rows))
        self._operations.accumulate_rows(target, flat_indices, rows)


class _FloatMatrices:
    def __init__(self, operations: Operations, matrices: Sequence[Matrix]) -> None:
        self.matrices = matrices
        self._operations = operations
        self._row_ranges = list_row_ranges(matrices)
        self._weights = operations.create_weights(self._row_ranges[matrices[-1]].stop, matrices[0].column_count)

    def load_rows(self, matrix: Matrix, first_row: int, values: Floats) -> None:
        first_row += self._row_ranges[matrix].start
        self._operations.assign_array(self._weights[first_row : first_row + len(values)], values)


class FloatLinear(_FloatMatrices):
    """One or more adjacent matrices with the same input, applied as a single matrix."""

    def forward(self, inputs: Array) -> Array:
        return self._operations.multiply(inputs, self._weights.T)

    def compute_input_gradient(self, gradient: Array) -> Array:
        return self._operations.multiply(gradient, self._weights)

    def create_terms(self, matrices: Sequence[Matrix], row_count: int) -> GradientTerms:
        return _ProductTerms(self._operations, self._row_ranges)


class Embedding(_FloatMatrices):
    def forward(self, indices: Indices) -> Array:
        return self._operations.gather_rows(self._weights, indices)

    def create_terms(self, matrices: Sequence[Matrix], row_count: int) -> GradientTerms:
        return _RowTerms(self._operations)


class Norm:
    """RMSNorm of each segment of width columns. The gains are 1 plus the stored matrix, or 1 without one."""

    def __init__(self, operations: Operations, matrix: Matrix | None, width: int, epsilon: float) -> None:
        self.matrices: Sequence[Matrix] = [matrix] if matrix else []
        self._operations = operations
        self._gains = operations.import_array(np.ones(width, np.float32))
        self._epsilon = epsilon

    def load_rows(self, matrix: Matrix, first_row: int, values: Floats) -> None:
        self._operations.assign_array(self._gains, self._operations.import_array(1 + values[0]))

    def forward(self, inputs: Array, outputs: Array | None = None) -> Array:
        return self._operations.normalize(inputs, self._gains, self._epsilon, outputs)

    def backward(self, inputs: Array, gradient: Array, chunk: Chunk, gradients: WeightGradients) -> None:
        """Replace gradient by that of inputs."""
        is_learned = bool(self.matrices)
        sums = self._operations.differentiate_norm(inputs, self._gains, self._epsilon, gradient, is_learned=is_learned)
        if is_learned:
            gradients.record(self, chunk, sums)

    def create_terms(self, matrices: Sequence[Matrix], row_count: int) -> GradientTerms:
        return _RowTerms(self._operations)
