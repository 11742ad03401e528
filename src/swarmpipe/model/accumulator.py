"""Where a backward pass adds its weight gradient."""

from collections.abc import Iterable

import numpy as np

from swarmpipe.model.layout import Matrix, StageLayout, Tile
from swarmpipe.runtime.arrays import Floats


class PartialAccumulator:
    """The gradients of only the matrices that contain `tiles`. A backward pass skips the products of the others."""

    def __init__(self, layout: StageLayout, tiles: Iterable[Tile]) -> None:
        self._matrices = layout.matrices
        self.gradients = {
            matrix: np.zeros((matrix.row_count, matrix.column_count), np.float32)
            for matrix in {layout.matrices[tile.matrix_index] for tile in tiles}
        }

    def get_matrix(self, matrix_index: int) -> Floats:
        return self.gradients[self._matrices[matrix_index]]

    def get_tile(self, tile: Tile) -> Floats:
        """Return a [rows, columns] view."""
        first_row = (tile.start - self._matrices[tile.matrix_index].start) // tile.column_count
        return self.get_matrix(tile.matrix_index)[first_row : first_row + tile.row_count]


Accumulator = Floats | PartialAccumulator  # Floats is flat and covers the whole stage


def get_gradient(accumulator: Accumulator, matrix: Matrix) -> Floats | None:
    """Return a [rows, columns] view, or None if accumulator does not cover matrix."""
    if isinstance(accumulator, PartialAccumulator):
        return accumulator.gradients.get(matrix)
    return accumulator[matrix.start : matrix.stop].reshape(matrix.row_count, matrix.column_count)
