"""Where a backward pass adds its weight gradient."""

from collections.abc import Iterable

import numpy as np

from swarmpipe.config.types import Arithmetic
from swarmpipe.model.layout import Matrix, StageLayout, Tile
from swarmpipe.runtime.arrays import Floats, Sums


def get_sum_type(arithmetic: Arithmetic) -> type[np.generic]:
    """An int8 stage rounds its sums to bfloat16 after each hop, which is part of its arithmetic."""
    return np.uint16 if arithmetic == "int8" else np.float32


def expand_sums(sums: Sums) -> Floats:
    values = np.asarray(sums)  # which may be on a GPU
    return np.left_shift(values, 16, dtype=np.uint32).view(np.float32) if values.dtype == np.uint16 else values


class PartialAccumulator:
    """The gradients of only the matrices that contain `tiles`. A backward pass skips the products of the others."""

    def __init__(self, layout: StageLayout, tiles: Iterable[Tile], arithmetic: Arithmetic = "fp32") -> None:
        self._matrices = layout.matrices
        self.dtype = np.dtype(get_sum_type(arithmetic))
        self.gradients = {
            matrix: np.zeros((matrix.row_count, matrix.column_count), self.dtype)
            for matrix in {layout.matrices[tile.matrix_index] for tile in tiles}
        }

    def get_tile(self, tile: Tile) -> Floats:
        """Return [rows, columns] values, which the caller must not modify."""
        matrix = self._matrices[tile.matrix_index]
        first_row = (tile.start - matrix.start) // tile.column_count
        return expand_sums(self.gradients[matrix][first_row : first_row + tile.row_count])


Accumulator = Sums | PartialAccumulator  # Sums is flat and covers the whole stage


def get_gradient(accumulator: Accumulator, matrix: Matrix) -> Sums | None:
    """Return a [rows, columns] view, or None if accumulator does not cover matrix."""
    if isinstance(accumulator, PartialAccumulator):
        return accumulator.gradients.get(matrix)
    return accumulator[matrix.start : matrix.stop].reshape(matrix.row_count, matrix.column_count)
