import numpy as np
import pytest

from swarmpipe.model import native_operations
from swarmpipe.model.hardware import list_instruction_sets
from swarmpipe.model.native_operations import NativeOperations

pytestmark = pytest.mark.parametrize("instruction_set", list_instruction_sets())


def create_operand(generator, row_count, column_count):
    """Return small integers, whose products are exact in every precision, in a view surrounded by NaN."""
    order = "CF"[generator.integers(2)]
    padded = np.full((row_count + 2, column_count + 2), np.nan, np.float32, order=order)
    padded[1:-1, 1:-1] = generator.integers(-8, 9, (row_count, column_count))
    return padded[1:-1, 1:-1]


@pytest.mark.parametrize("seed", range(4))
def test_products_of_any_shape_and_order_are_exact(instruction_set, seed):
    operations, generator = NativeOperations(instruction_set), np.random.default_rng(seed)
    for row_count, depth, column_count in [(300, 601, 1050), *generator.integers(1, 80, (60, 3))]:
        left, right = create_operand(generator, row_count, depth), create_operand(generator, depth, column_count)
        expected = left @ right
        np.testing.assert_array_equal(operations.multiply(left, right), expected)
        padded = np.ones((row_count + 2, column_count), np.float32)
        operations.accumulate_product(padded[1:-1], left, right)
        np.testing.assert_array_equal(padded, 1 + np.pad(expected, [(1, 1), (0, 0)]))


def test_thread_count_does_not_change_a_product(instruction_set, monkeypatch):
    monkeypatch.setattr(native_operations, "MIN_THREAD_WORK", 1)
    left, right = np.random.default_rng(0).standard_normal((2, 70, 70), np.float32)
    products = [NativeOperations(instruction_set, count).multiply(left.T, right) for count in (1, 3)]
    np.testing.assert_array_equal(*products)


def test_kernels_reject_inconsistent_arguments(instruction_set):
    operations, values = NativeOperations(instruction_set), np.zeros((4, 16), np.float32)
    with pytest.raises(ValueError, match="column_count"):
        operations.multiply(values, values)
    with pytest.raises(TypeError, match="format=d"):
        operations.multiply(values.astype(np.float64), values.T)
    with pytest.raises(ValueError, match="indices"):
        operations.accumulate_rows(values, np.array([0, 1, 2, 4]), values.copy())
    with pytest.raises(ValueError, match="has_shape"):
        operations.store_weights(operations.create_weights(32), values)
