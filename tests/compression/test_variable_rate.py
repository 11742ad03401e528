import numpy as np
import pytest

from swarmpipe.compression.variable_rate import decode_rows, encode_rows
from swarmpipe.runtime.errors import ProtocolError
from tests.compression.tensors import create_gaussian, create_irregular, measure_snr

ALL_BITS = pytest.mark.parametrize("bits", [2, 3, 4.5, 6, 8])
BOTH_DIRECTIONS = pytest.mark.parametrize("is_gradient", [False, True])
CONTEXT_ROWS = 64


def transmit(values, bits, is_gradient):
    return decode_rows(encode_rows(values, bits, is_gradient, CONTEXT_ROWS), values.shape[1], CONTEXT_ROWS)


def measure_rate(values, bits, is_gradient):
    return 8 * sum(map(len, encode_rows(values, bits, is_gradient, CONTEXT_ROWS))) / values.size


@ALL_BITS
@BOTH_DIRECTIONS
@pytest.mark.parametrize("width", [256, 576, 5888])
def test_gaussian_rows_have_the_stated_noise_and_size(bits, is_gradient, width):
    values = create_gaussian(width)
    assert measure_snr(values, transmit(values, bits, is_gradient)) == pytest.approx(6.02 * bits - 1.53, abs=0.6)
    assert bits - 0.1 < measure_rate(values, bits, is_gradient) < bits + 0.45


@ALL_BITS
@BOTH_DIRECTIONS
def test_irregular_values_have_bounded_error(bits, is_gradient):
    for seed in range(60):
        values = create_irregular(seed)
        chunks = encode_rows(values, bits, is_gradient, CONTEXT_ROWS)
        assert measure_snr(values, decode_rows(chunks, values.shape[1], CONTEXT_ROWS)) > 6 * bits - 3.5, f"{seed=}"


@ALL_BITS
def test_outlier_channel_and_massive_row_leave_the_other_activations_accurate(bits):
    values = create_gaussian()
    values[:, 5] *= 100
    values[0] *= 1000
    assert measure_snr(values[1:], transmit(values, bits, False)[1:]) > 6 * bits - 3


def test_small_gradient_rows_keep_their_direction_and_take_fewer_bits():
    values = create_gaussian()
    values[1::2] *= 1e-4
    assert measure_snr(values[1::2], transmit(values, 4, True)[1::2]) > 4
    assert measure_rate(values, 4, True) < 3.4


def test_similar_activation_rows_take_fewer_bits():
    values = create_gaussian()[np.arange(64) % 4] + 0.1 * create_gaussian(seed=1)
    assert measure_rate(values, 5, False) < 3.2


@BOTH_DIRECTIONS
@pytest.mark.parametrize("value", [0, 1e-42])
def test_zero_and_subnormal_values_decode_to_zero(value, is_gradient):
    values = np.full((32, 64), value, np.float32)
    assert not transmit(values, 4, is_gradient).any()


@ALL_BITS
@BOTH_DIRECTIONS
def test_equal_and_one_hot_rows_have_bounded_error(bits, is_gradient):
    for values in (np.ones((32, 64), np.float32), np.eye(64, dtype=np.float32)):
        assert measure_snr(values, transmit(values, bits, is_gradient)) > 6 * bits - 3.5


@BOTH_DIRECTIONS
@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf, 1e20, 3e38])
def test_unrepresentable_value_is_rejected(value, is_gradient):
    values = create_gaussian()
    values[40, 3] = value
    with pytest.raises(FloatingPointError):
        encode_rows(values, 4, is_gradient, CONTEXT_ROWS)


@BOTH_DIRECTIONS
def test_errors_of_a_recurring_row_average_out(is_gradient):
    """The outer optimizer would amplify a bias."""
    values = np.random.default_rng(0).standard_normal((2000 * 32, 64), np.float32)
    values[9::32] = row = 0.3 * create_gaussian(64)[0]
    errors = transmit(values, 2, is_gradient)[9::32] - row
    assert np.linalg.norm(errors.mean(0)) < 0.04 * np.linalg.norm(errors, axis=1).mean()


@BOTH_DIRECTIONS
def test_corrupted_chunks_are_rejected_or_decode_to_finite_values(is_gradient):
    generator, exact, outcomes = np.random.default_rng(0), create_gaussian(48)[:32], set()
    (chunk,) = encode_rows(exact, 5, is_gradient, CONTEXT_ROWS)
    for _ in range(3000):
        corrupted = np.frombuffer(chunk, np.uint8).copy()
        corrupted[generator.integers(generator.choice([110, len(chunk)]), size=3)] = generator.integers(256, size=3)
        try:
            outcomes.add(np.isfinite(decode_rows([corrupted.tobytes()], 48, CONTEXT_ROWS)).all())
        except ProtocolError:
            outcomes.add("rejected")
    assert outcomes == {True, "rejected"}
