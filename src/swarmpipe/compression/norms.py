"""A norm with the same bits on every CPU. numpy's reductions depend on the vector width."""

import math
from collections.abc import Sequence

import numpy as np

from swarmpipe.native.kernels import get_kernels
from swarmpipe.runtime.arrays import Floats, Sums


def sum_row_squares(rows: Sums) -> list[float]:
    """rows is contiguous, and its last dimension is a multiple of 16."""
    sums = np.empty(rows.size // rows.shape[-1], np.float32)
    get_kernels().sum_row_squares(rows.reshape(len(sums), -1), sums)
    return list(sums.tolist())


def compute_rms(square_sums: Sequence[float], column_count: int) -> float:
    return math.sqrt(math.fsum(square_sums) / (len(square_sums) * column_count))


def measure_rms(rows: Floats) -> float:
    return compute_rms(sum_row_squares(rows), rows.shape[-1])
