"""A norm with the same bits on every CPU. numpy's reductions depend on the vector width."""

import math

import numpy as np

from swarmpipe.native import quantizers
from swarmpipe.runtime.arrays import Floats


def measure_rms(rows: Floats) -> float:
    """rows is contiguous, and its last dimension is a multiple of 16."""
    sums = np.empty(rows.size // rows.shape[-1], np.float32)
    quantizers.sum_row_squares(rows.reshape(len(sums), -1), sums)
    return math.sqrt(math.fsum(sums.tolist()) / rows.size)
