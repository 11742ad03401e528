"""Shrinks a tile's step along the directions that dominate its gradients; journal/long-runs.md.

Those directions have the highest curvature, so a delayed step overshoots in them first. Let C be the moving average of
G^T G over the tile's gradients G, each at unit norm. The state is a sketch S of a few rows, such that S^T S has the
leading eigenpairs of C. All other eigenvalues are taken to be equal. A second instance takes the transposed
gradients, and so shrinks output directions.
"""

import math

import numpy as np

from swarmpipe.compression.factors import decode_factor, invert_factor
from swarmpipe.optimization.contributions import encode_gram_factor
from swarmpipe.optimization.matrices import measure_column_norms, multiply_matrices, normalize_rows, scale_to_rms
from swarmpipe.runtime.arrays import Floats

EIGENVALUE_RIDGE = 0.2  # This fraction of the mean eigenvalue is added to each.


class Preconditioner:
    def __init__(self, sketch: Floats, gradient: Floats, gradient_share: float) -> None:
        """Add `gradient` to C with one step of subspace iteration. self.sketch is the next state."""
        rank, column_count = sketch.shape
        ridge = np.float32(EIGENVALUE_RIDGE / column_count)
        new_rows = scale_to_rms(gradient, math.sqrt(gradient_share / gradient.size))
        rows = np.concatenate([sketch * np.float32(math.sqrt(1 - gradient_share)), new_rows])
        # A zero row of the sketch starts from a coordinate axis.
        basis = normalize_rows(sketch + np.float32(1e-6) * np.eye(rank, column_count, dtype=np.float32))
        basis = multiply_matrices(multiply_matrices(basis, rows.T), rows) + ridge * basis
        for _ in range(2):  # One pass leaves nearly parallel rows far from orthonormal.
            basis = normalize_rows(basis)
            basis = multiply_matrices(invert_factor(decode_factor(encode_gram_factor(basis), rank)).T, basis)
        unit_rows = normalize_rows(basis)
        singular_values = measure_column_norms(multiply_matrices(rows, unit_rows.T)).T
        eigenvalues = np.square(singular_values)
        other_eigenvalue = np.float32(max(0, 1 - math.fsum(eigenvalues.flat)) / (column_count - rank))
        self.sketch: Floats = singular_values * unit_rows
        self._basis = basis
        factors = np.sqrt(np.sqrt((other_eigenvalue + ridge) / (eigenvalues + ridge)))
        self._scaled_basis = np.maximum(0, 1 - factors) * basis

    def apply_inverse_fourth_root(self, values: Floats) -> Floats:
        """Return values @ C ** -0.25, scaled so that the directions outside the sketch are unchanged."""
        return values - multiply_matrices(multiply_matrices(values, self._basis.T), self._scaled_basis)
