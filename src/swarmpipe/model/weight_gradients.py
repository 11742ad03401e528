"""The weight gradient of one pass, which is added in slices after the pass."""

from collections.abc import Callable, Iterator, Sequence
from typing import Protocol

from swarmpipe.model.accumulator import Accumulator, get_gradient
from swarmpipe.model.layout import Matrix
from swarmpipe.model.operations import Array, Chunk
from swarmpipe.runtime.arrays import Floats

GradientSlice = Callable[[], None]

MAX_SLICE_PARAMETERS = 1 << 26  # about 2% of a 20b hop
SLICE_ROW_ALIGNMENT = 64


class GradientTerms(Protocol):
    """The operands of one layer's weight gradient in one pass."""

    def add_chunk(self, chunk: Chunk, *operands: Array) -> None: ...

    def create_slices(self, matrix: Matrix, target: Floats) -> Iterator[GradientSlice]:
        """Yield functions that add the gradient of matrix to target. Every chunk must have been added."""


class Layer(Protocol):
    matrices: Sequence[Matrix]

    def load_rows(self, matrix: Matrix, first_row: int, values: Floats) -> None: ...

    def create_terms(self, matrices: Sequence[Matrix], row_count: int) -> GradientTerms:
        """Return empty terms of some of the layer's matrices, for a pass with row_count rows."""


class WeightGradients:
    """Keeps the operands for list_slices. It skips the matrices that accumulator does not cover."""

    def __init__(self, accumulator: Accumulator | None) -> None:
        self._accumulator = accumulator
        self._terms: dict[Layer, GradientTerms] = {}

    def record(self, layer: Layer, chunk: Chunk, *operands: Array) -> None:
        """The caller must not modify operands afterwards."""
        accumulator = self._accumulator
        matrices = [
            item for item in layer.matrices if accumulator is None or get_gradient(accumulator, item) is not None
        ]
        if not matrices:
            return
        if layer not in self._terms:
            self._terms[layer] = layer.create_terms(matrices, chunk.sequence_count * chunk.token_count)
        self._terms[layer].add_chunk(chunk, *operands)

    def list_slices(self, accumulator: Accumulator) -> list[GradientSlice]:
        layers, self._terms = self._terms, {}
        return [
            _release_after_call(add_slice)
            for layer, terms in layers.items()
            for add_slice in _create_slices(layer, terms, accumulator)
        ]


def group_slices(slices: Sequence[GradientSlice], group_count: int) -> list[Sequence[GradientSlice]]:
    """Return group_count groups of nearly equal size, and at least one."""
    count = max(1, group_count)
    return [slices[index * len(slices) // count : (index + 1) * len(slices) // count] for index in range(count)]


def split_rows(target: Floats) -> Iterator[tuple[int, Floats]]:
    """Yield the first row and the rows of each slice of a matrix."""
    slice_rows = max(1, MAX_SLICE_PARAMETERS // (target.shape[1] * SLICE_ROW_ALIGNMENT)) * SLICE_ROW_ALIGNMENT
    return ((row, target[row : row + slice_rows]) for row in range(0, len(target), slice_rows))


def _create_slices(layer: Layer, terms: GradientTerms, accumulator: Accumulator) -> Iterator[GradientSlice]:
    for matrix in layer.matrices:
        if (target := get_gradient(accumulator, matrix)) is not None:
            yield from terms.create_slices(matrix, target)


def _release_after_call(function: GradientSlice) -> GradientSlice:
    """The result frees the operands of function when called, even if the caller keeps it."""
    functions = [function]
    return lambda: functions.pop()()
