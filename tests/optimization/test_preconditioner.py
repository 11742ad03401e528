import numpy as np
import pytest

from swarmpipe.optimization.preconditioner import EIGENVALUE_RIDGE, Preconditioner

COLUMN_COUNT = 64
IDENTITY = np.eye(COLUMN_COUNT, dtype=np.float32)


def test_thin_gradients_give_the_inverse_fourth_root_of_their_covariance():
    generator = np.random.default_rng(0)
    vectors = np.linalg.qr(generator.standard_normal((COLUMN_COUNT, COLUMN_COUNT)))[0]
    eigenvalues = np.array([40, 30, 20, 16, 12, 10] + [1] * (COLUMN_COUNT - 6))
    sketch = np.zeros((8, COLUMN_COUNT), np.float32)
    for step in range(1, 1500):
        gradient = generator.standard_normal((4, COLUMN_COUNT)) * np.sqrt(eigenvalues) @ vectors.T
        preconditioner = Preconditioner(sketch, gradient.astype(np.float32), max(0.002, 1 / step))
        sketch = preconditioner.sketch
    ridged = eigenvalues + EIGENVALUE_RIDGE * eigenvalues.mean()
    expected = vectors * (ridged / ridged[-1]) ** -0.25 @ vectors.T
    actual = preconditioner.apply_inverse_fourth_root(IDENTITY)
    assert np.linalg.norm(actual - expected) < 0.25 * np.linalg.norm(IDENTITY - expected)


@pytest.mark.parametrize("gradient", [np.zeros((4, COLUMN_COUNT)), np.ones((1, COLUMN_COUNT)), 1e9 * IDENTITY[:3]])
def test_degenerate_gradient_neither_amplifies_nor_reverses_a_direction(gradient):
    sketch = np.zeros((16, COLUMN_COUNT), np.float32)
    for step in range(1, 6):
        preconditioner = Preconditioner(sketch, gradient.astype(np.float32), 1 / step)
        sketch = preconditioner.sketch
        factors = np.linalg.eigvalsh(preconditioner.apply_inverse_fourth_root(IDENTITY))
        assert 0 < factors.min() <= factors.max() < 1.001
