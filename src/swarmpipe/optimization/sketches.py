"""Random projections that let an auditor check a tile's sum without its inputs; journal/tile-sketches.md.

A sketch is linear in its tile and has nearly the tile's norm, unless the tile was chosen with knowledge of the seed.
Every result has the same bits on every CPU.
"""

import functools
import math

import numpy as np
from blake3 import blake3

from swarmpipe.optimization.matrices import multiply_matrices
from swarmpipe.optimization.proof_format import COLUMN_COUNT, ROW_COUNT
from swarmpipe.runtime.arrays import Floats


class Projection:
    """Mixes a tile's values as ROW_COUNT rows, flips each sign at random, and projects each row to COLUMN_COUNT."""

    def __init__(self, seed: bytes, value_count: int) -> None:
        length = -(-value_count // ROW_COUNT)
        order = np.argsort(np.frombuffer(blake3(b"order" + seed).digest(8 * ROW_COUNT), "<u8"), kind="stable")
        self._rotation = np.ascontiguousarray(_create_hadamard()[:, order] * _draw_signs(b"rows" + seed, 1, ROW_COUNT))
        self._signs = _draw_signs(b"values" + seed, ROW_COUNT, length)
        self._columns = _draw_signs(b"columns" + seed, length, COLUMN_COUNT) / np.float32(math.sqrt(COLUMN_COUNT))

    def compute_sketch(self, values: Floats) -> Floats:
        """Return one row. Adding zero removes the sign of a zero."""
        if padding := self._signs.size - values.size:
            values = np.concatenate([values.reshape(-1), np.zeros(padding, np.float32)])
        rows = multiply_matrices(self._rotation, values.reshape(self._signs.shape))
        return multiply_matrices(rows * self._signs, self._columns).reshape(1, -1) + 0


@functools.cache
def _create_hadamard() -> Floats:
    indices = np.arange(ROW_COUNT)
    parities = np.bitwise_count(indices[:, None] & indices) & 1
    return np.array((1 - 2.0 * parities) / math.sqrt(ROW_COUNT), np.float32)


def _draw_signs(seed: bytes, row_count: int, column_count: int) -> np.ndarray:
    count = row_count * column_count
    bits = np.unpackbits(np.frombuffer(blake3(seed).digest(-(-count // 8)), np.uint8), count=count)
    return (1 - 2 * bits.view(np.int8)).reshape(row_count, column_count)
