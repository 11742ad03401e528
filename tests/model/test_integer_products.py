import numpy as np
import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.model.native_operations import NativeOperations
from swarmpipe.native.kernels import list_instruction_sets
from tests.model.stages import create_stage


def multiply_integers(instruction_set, left, right):
    operations = NativeOperations("int8", instruction_set)
    operands = operations.create_operand(*left.shape), operations.create_operand(*right.shape, "right")
    for operand, values in zip(operands, (left, right), strict=True):
        operand.store_values(values)
    product = np.ones((len(left) + 2, len(right) + 2), np.float32)
    operands[0].multiply_into(product[1:-1, 1:-1], operands[1], accumulate=True)
    assert (product[[0, -1]] == 1).all() and (product[:, [0, -1]] == 1).all()
    return product[1:-1, 1:-1] - 1


def check_product(left, right):
    expected = multiply_integers("portable", left, right)
    error = expected - left.astype(np.float64) @ right.T
    scales = np.outer(np.linalg.norm(left, axis=1), np.linalg.norm(right, axis=1))
    assert np.sqrt(np.mean((error / scales) ** 2) * left.shape[1]) < 0.5
    for instruction_set in list_instruction_sets():
        for order in "CF":
            actual = multiply_integers(instruction_set, np.asarray(left, order=order), np.asarray(right, order=order))
            assert actual.tobytes() == expected.tobytes(), (instruction_set, order)
    return np.linalg.norm(error) / np.linalg.norm(expected)


@pytest.mark.parametrize(("row_count", "depth", "column_count"), [(3, 5, 7), (37, 1000, 101), (270, 545, 400)])
def test_product_of_any_shape_is_accurate_and_has_the_same_bits_on_every_build(row_count, depth, column_count):
    generator = np.random.default_rng(0)
    left, right = (generator.standard_normal((count, depth), np.float32) for count in (row_count, column_count))
    assert check_product(left, right) < 0.015


def test_equal_and_opposite_rows_reach_the_bounds_of_the_short_sums_without_overflow():
    generator = np.random.default_rng(0)
    dense = generator.standard_normal((60, 512), np.float32)
    sparse = dense * (generator.random(dense.shape) < 0.005) + 3 * np.eye(60, 512, dtype=np.float32)
    rows = np.vstack([dense, sparse, np.eye(8, 512, dtype=np.float32)])
    check_product(rows, np.vstack([rows, -rows]))


def test_outlier_channels_and_constant_rows_keep_the_error_small():
    left, right = np.random.default_rng(0).standard_normal((2, 64, 1024), np.float32)
    assert check_product(left + 30, right) < 0.02
    left[:, 7] *= 1000
    assert check_product(left, right) < 0.02


@pytest.mark.parametrize("bounds", [(0, 1120), (0, 224, 448, 1120)])
def test_chunks_of_a_sequence_longer_than_a_block_change_no_bit(bounds):
    config = create_config({"model": "tiny", "stage_count": 2, "sequence_length": 1120, "vocabulary_size": 600})
    stage, weights = create_stage(config, 1, precision="int8")
    generator, chunks = np.random.default_rng(0), list(map(slice, bounds, bounds[1:]))
    values, targets = generator.standard_normal((1, 1120, 64), np.float32), generator.integers(600, size=(1, 1120))
    expected, actual = np.zeros_like(weights), np.zeros_like(weights)
    expected_gradient, _ = stage.backward_loss(values, targets, expected)
    stage_pass = stage.start_pass(1120, keeps_traces=True)
    for chunk in chunks:
        stage_pass.forward_loss(values[:, chunk], targets[:, chunk])
    np.testing.assert_array_equal(np.hstack([stage_pass.backward(None) for _ in chunks][::-1]), expected_gradient)
    for add_slice in stage_pass.list_gradient_slices(actual):
        add_slice()
    np.testing.assert_array_equal(actual, expected)


def test_tile_size_changes_no_bit_and_tiles_out_of_order_are_rejected():
    values, outputs = np.random.default_rng(0).standard_normal((2, 1, 32, 64), np.float32), []
    for tile_rows in (1000, 50):
        config = create_config({"model": "tiny", "stage_count": 3, "feed_forward_width": 592, "tile_rows": tile_rows})
        stage, weights = create_stage(config, 1, precision="int8")
        outputs.append(stage.backward(*values, np.zeros_like(weights)))
    np.testing.assert_array_equal(*outputs)
    for tile in reversed(stage.layout.tiles):
        stage.load_tile(tile, weights[tile.start : tile.stop])
    np.testing.assert_array_equal(stage.backward(*values, np.zeros_like(weights)), outputs[0])
    stage.load_tile(tile, weights[tile.start : tile.stop])
    with pytest.raises(ValueError, match="is not loaded"):
        stage.backward(*values, np.zeros_like(weights))
