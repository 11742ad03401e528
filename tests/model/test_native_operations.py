import ml_dtypes
import numpy as np
import pytest

from swarmpipe.model.native_operations import NativeOperations
from swarmpipe.native.kernels import list_instruction_sets

pytestmark = pytest.mark.parametrize("instruction_set", list_instruction_sets())


def create_operand(generator, row_count, column_count):
    """Return small integers, whose products are exact in every precision, in a view surrounded by NaN."""
    order = "CF"[generator.integers(2)]
    padded = np.full((row_count + 2, column_count + 2), np.nan, np.float32, order=order)
    padded[1:-1, 1:-1] = generator.integers(-8, 9, (row_count, column_count))
    return padded[1:-1, 1:-1]


@pytest.mark.parametrize("seed", range(4))
def test_products_of_any_shape_and_order_are_exact(instruction_set, seed):
    operations, generator = NativeOperations("bf16", instruction_set), np.random.default_rng(seed)
    for row_count, depth, column_count in [(270, 530, 1050 if seed == 0 else 40), *generator.integers(1, 80, (60, 3))]:
        left, right = create_operand(generator, row_count, depth), create_operand(generator, depth, column_count)
        expected = left @ right
        np.testing.assert_array_equal(operations.multiply(left, right), expected)
        padded = np.ones((row_count + 2, column_count), np.float32)
        operations.accumulate_product(padded[1:-1], left, right)
        np.testing.assert_array_equal(padded, 1 + np.pad(expected, [(1, 1), (0, 0)]))


def test_bfloat16_products_of_any_magnitude_have_the_portable_bits(instruction_set):
    generator = np.random.default_rng(0)
    exponents = generator.integers(-75, 40, (2, 64, 1)) + generator.integers(-8, 8, (2, 64, 301))
    left, right = np.ldexp(generator.standard_normal(exponents.shape), exponents).astype(np.float32)
    actual, expected = (
        NativeOperations("bf16", name).multiply(left, right.T) for name in (instruction_set, "portable")
    )
    assert actual.tobytes() == expected.tobytes()


def test_rounding_to_bfloat16_keeps_every_nan(instruction_set):
    operations = NativeOperations("bf16", instruction_set)
    low_bits = np.array([0, 1, 0x7FFF, 0x8000, 0x8001, 0xFFFF], np.uint32)
    bits = np.arange(1 << 16, dtype=np.uint32) << 16 | low_bits[:, None]
    values = bits.view(np.float32)
    with np.errstate(invalid="ignore"):
        expected = values.astype(ml_dtypes.bfloat16).view(np.uint16)
    expected[expected & 0x7FFF < (127 - 50) << 7] = 0
    expected = np.where(np.isnan(values), bits >> 16 | 0x40, expected)
    operations.assign_array(actual := operations.create_weights(*values.shape), values)
    np.testing.assert_array_equal(actual, expected)
    nans = values[np.isnan(values)][:, None]
    assert np.isnan(operations.multiply(nans, np.ones((1, 1), np.float32))).all()


def test_kernels_reject_inconsistent_arguments(instruction_set):
    operations, values = NativeOperations("bf16", instruction_set), np.zeros((4, 16), np.float32)
    with pytest.raises(ValueError, match="column_count"):
        operations.multiply(values, values)
    with pytest.raises(TypeError, match="format=d"):
        operations.multiply(values.astype(np.float64), values.T)
    with pytest.raises(ValueError, match="indices"):
        operations.accumulate_rows(values, np.array([0, 1, 2, 4]), values.copy())
    with pytest.raises(ValueError, match="2 \\* count"):
        operations.assign_array(operations.create_weights(4, 8), values)


@pytest.mark.parametrize("row_count", [41, 64])
def test_outlier_token_and_channel_leave_the_rest_of_a_trace_accurate(instruction_set, row_count):
    operations = NativeOperations("int8", instruction_set)
    values = np.random.default_rng(0).standard_normal((row_count, 1024), np.float32)
    values[0] *= 1000
    values[:, 0] += 100
    values[1] = 0
    errors = operations.unpack_trace(operations.pack_trace(values)) - values
    assert np.abs(errors[1]).max() < 1e-12
    for part in (np.s_[0], np.s_[2:, 0], np.s_[2:, 1:]):
        assert np.linalg.norm(errors[part]) < 0.04 * np.linalg.norm(values[part])
