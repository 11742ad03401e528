"""Matrix operations with the same bits on every CPU, which audits need because they compare hashes.

The optimizers use only these, exactly rounded elementwise operations, compression.norms and math.fsum. The reductions
of numpy depend on the vector width, and pow on the C library.
"""

import math

import numpy as np

from swarmpipe.compression.norms import measure_rms, sum_row_squares
from swarmpipe.compression.tiles import MIN_COLUMN_COUNT
from swarmpipe.model.hardware import create_operations
from swarmpipe.runtime.arrays import Floats

NEWTON_SCHULZ_COEFFICIENTS = ((3.4445, -4.775, 2.0315),) * 5
EPSILON = np.float32(1e-12)


def multiply_matrices(left: Floats, right: Floats) -> Floats:
    product: Floats = create_operations("fp32").multiply(left, right)
    return product


def measure_row_norms(values: Floats) -> Floats:
    return np.sqrt(np.array(sum_row_squares(values), np.float32))[:, None]


def measure_column_norms(values: Floats) -> Floats:
    return np.sqrt(multiply_matrices(np.ones((1, len(values)), np.float32), np.square(values)))


def normalize_rows(values: Floats) -> Floats:
    return values / (measure_row_norms(values) + EPSILON)


def equilibrate_matrix(values: Floats) -> Floats:
    """Scale the rows, then the columns, to unit norm."""
    rows = normalize_rows(values)
    return rows / (measure_column_norms(rows) + EPSILON)


def orthogonalize_matrix(values: Floats) -> Floats:
    """Bring the singular values near 1 by Newton-Schulz iteration."""
    is_tall = values.shape[0] > values.shape[1]
    scaled = scale_to_rms(values, 1 / math.sqrt(values.size))
    matrix = np.ascontiguousarray(scaled.T if is_tall else scaled)
    identity = np.eye(len(matrix), dtype=np.float32)
    for linear, cubic, quintic in NEWTON_SCHULZ_COEFFICIENTS:
        gram = multiply_matrices(matrix, matrix.T)
        polynomial = multiply_matrices(gram, quintic * gram + cubic * identity) + linear * identity
        matrix = multiply_matrices(polynomial, matrix)
    return np.ascontiguousarray(matrix.T if is_tall else matrix)


def transpose_padded(values: Floats) -> Floats:
    """Return a contiguous transpose, with zero columns up to a multiple of MIN_COLUMN_COUNT."""
    padded = np.zeros((values.shape[1], len(values) + -len(values) % MIN_COLUMN_COUNT), np.float32)
    padded[:, : len(values)] = values.T
    return padded


def scale_to_rms(values: Floats, rms: float) -> Floats:
    return values * np.float32(rms / max(measure_rms(values), 1e-20))


def clip_rms(values: Floats, max_rms: float) -> Floats:
    rms = measure_rms(values)
    return values if rms <= max_rms else values * np.float32(max_rms / rms)
