import numpy as np
import pytest
from blake3 import blake3

from swarmpipe.compression.variable_rate import decode_rows, encode_rows, measure_excess
from swarmpipe.runtime.errors import ProtocolError
from tests.compression.tensors import create_gaussian, create_irregular, measure_snr

ALL_BITS = pytest.mark.parametrize("bits", [2, 3, 4.5, 6, 8])
BOTH_DIRECTIONS = pytest.mark.parametrize("is_gradient", [False, True])
BOTH_FORMATS = pytest.mark.parametrize("context_rows", [0, 64])
EXPONENT_OFFSET, MODELS_OFFSET, REFERENCES_OFFSET = 6, 41, 74  # in the header


def transmit(values, bits, is_gradient, context_rows=0):
    return decode_rows(encode_rows(values, bits, is_gradient, context_rows), values.shape[1], context_rows)


def measure_rate(values, bits, is_gradient, context_rows=0):
    return 8 * sum(map(len, encode_rows(values, bits, is_gradient, context_rows))) / values.size


def replace_byte(chunk, offset, value):
    return chunk[:offset] + bytes([value]) + chunk[offset + 1 :]


@ALL_BITS
@BOTH_DIRECTIONS
@pytest.mark.parametrize("width", [256, 576, 5888])
def test_gaussian_rows_have_the_stated_noise_and_size(bits, is_gradient, width):
    values = create_gaussian(width)
    assert measure_snr(values, transmit(values, bits, is_gradient)) == pytest.approx(6.02 * bits - 1.53, abs=0.6)
    assert bits < measure_rate(values, bits, is_gradient) < bits + 0.45


@BOTH_FORMATS
@ALL_BITS
@BOTH_DIRECTIONS
def test_irregular_values_have_bounded_error_and_no_excess(bits, is_gradient, context_rows):
    for seed in range(60):
        values = create_irregular(seed)
        chunks = encode_rows(values, bits, is_gradient, context_rows)
        assert measure_snr(values, decode_rows(chunks, values.shape[1], context_rows)) > 6 * bits - 3.5, f"{seed=}"
        assert not measure_excess(chunks, values, bits, is_gradient, context_rows).any(), f"{seed=}"


@BOTH_FORMATS
@ALL_BITS
def test_outlier_channel_and_massive_row_leave_the_other_activations_accurate(bits, context_rows):
    values = create_gaussian()
    values[:, 5] *= 100
    values[0] *= 1000
    assert measure_snr(values[1:], transmit(values, bits, False, context_rows)[1:]) > 6 * bits - 3


@BOTH_FORMATS
def test_small_gradient_rows_keep_their_direction_and_take_fewer_bits(context_rows):
    values = create_gaussian()
    values[1::2] *= 1e-4
    assert measure_snr(values[1::2], transmit(values, 4, True, context_rows)[1::2]) > 4
    assert measure_rate(values, 4, True, context_rows) < 3.4


@BOTH_FORMATS
def test_similar_activation_rows_take_fewer_bits(context_rows):
    values = create_gaussian()[np.arange(64) % 4] + 0.1 * create_gaussian(seed=1)
    assert measure_rate(values, 5, False, context_rows) < 3.2


@BOTH_DIRECTIONS
def test_chunks_are_independent(is_gradient):
    values = create_irregular(0)
    chunks = encode_rows(values, 4, is_gradient)
    assert encode_rows(values[32:], 4, is_gradient) == chunks[1:]
    decoded = decode_rows([memoryview(chunks[1])], values.shape[1])
    np.testing.assert_array_equal(decoded, transmit(values, 4, is_gradient)[32:])


@pytest.mark.parametrize(("width", "expected"), [(256, "a84f75952736915b"), (48, "6cadcdb73244a74b")])
def test_encoding_and_decoding_are_identical_on_every_machine(width, expected):
    integers = np.frombuffer(blake3(b"activations").digest(2 * 32 * width), "<i2").reshape(32, width)
    values = integers / np.arange(100, 900, 25, dtype=np.float32)[:, None]
    chunks = encode_rows(values, 5, False) + encode_rows(values, 3, True)
    assert blake3(b"".join(chunks) + decode_rows(chunks, width).tobytes()).hexdigest(8) == expected


@BOTH_FORMATS
@BOTH_DIRECTIONS
@pytest.mark.parametrize("value", [0, 1e-42])
def test_zero_and_subnormal_values_decode_to_zero(value, is_gradient, context_rows):
    values = np.full((32, 64), value, np.float32)
    assert not transmit(values, 4, is_gradient, context_rows).any()
    assert not measure_excess(
        encode_rows(values, 4, is_gradient, context_rows), values, 4, is_gradient, context_rows
    ).any()


@BOTH_FORMATS
@ALL_BITS
@BOTH_DIRECTIONS
def test_equal_and_one_hot_rows_have_no_excess(bits, is_gradient, context_rows):
    for values in (np.ones((32, 64), np.float32), np.eye(64, dtype=np.float32)):
        assert not measure_excess(
            encode_rows(values, bits, is_gradient, context_rows), values, bits, is_gradient, context_rows
        ).any()


@BOTH_FORMATS
@BOTH_DIRECTIONS
@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf, 1e20, 3e38])
def test_unrepresentable_value_is_rejected(value, is_gradient, context_rows):
    values = create_gaussian()
    values[40, 3] = value
    with pytest.raises(FloatingPointError):
        encode_rows(values, 4, is_gradient, context_rows)


@BOTH_FORMATS
@ALL_BITS
@BOTH_DIRECTIONS
def test_excess_stays_below_the_true_error(bits, is_gradient, context_rows):
    for seed in range(20):
        exact = create_gaussian(64, seed) + create_gaussian(64)[0]
        noise = 0.01 * create_gaussian(64, seed + 100)
        excess = measure_excess(
            encode_rows(exact + noise, bits, is_gradient, context_rows), exact, bits, is_gradient, context_rows
        )
        assert (excess < np.linalg.norm(noise, axis=1)).all(), f"{seed=}"


@BOTH_FORMATS
@BOTH_DIRECTIONS
@pytest.mark.parametrize("bits", [3, 4.5, 8])
def test_excess_exposes_scaling_and_one_corrupted_row(bits, is_gradient, context_rows):
    exact = create_gaussian()
    norms = np.linalg.norm(exact, axis=1)
    assert (
        np.mean(
            measure_excess(
                encode_rows(1.05 * exact, bits, is_gradient, context_rows), exact, bits, is_gradient, context_rows
            )
            / norms
        )
        > 0.01
    )
    corrupted = exact.copy()
    corrupted[7] = exact[8]
    excess = (
        measure_excess(encode_rows(corrupted, bits, is_gradient, context_rows), exact, bits, is_gradient, context_rows)
        / norms
    )
    assert excess[7] > 1 and np.delete(excess, 7).max() < 0.1


@BOTH_DIRECTIONS
def test_coarse_steps_and_a_false_exponent_do_not_hide_error(is_gradient):
    exact = create_gaussian()[:32]
    (chunk,) = encode_rows(exact, 6, is_gradient)
    forged = [replace_byte(chunk, EXPONENT_OFFSET, chunk[EXPONENT_OFFSET] + shift) for shift in (-20, -1, 1, 20)]
    for candidate in (*encode_rows(exact, 3, is_gradient), *forged):
        error = np.linalg.norm(decode_rows([candidate], 256) - exact, axis=1)
        assert (measure_excess([candidate], exact, 6, is_gradient) > 0.7 * error).all()


@BOTH_FORMATS
@BOTH_DIRECTIONS
def test_errors_of_a_recurring_row_average_out(is_gradient, context_rows):
    """The outer optimizer would amplify a bias."""
    values = np.random.default_rng(0).standard_normal((2000 * 32, 64), np.float32)
    values[9::32] = row = 0.3 * create_gaussian(64)[0]
    errors = transmit(values, 2, is_gradient, context_rows)[9::32] - row
    assert np.linalg.norm(errors.mean(0)) < 0.04 * np.linalg.norm(errors, axis=1).mean()


@BOTH_FORMATS
@BOTH_DIRECTIONS
def test_excess_of_a_non_finite_replay_is_infinite(is_gradient, context_rows):
    exact = create_gaussian()
    chunks = encode_rows(exact, 4, is_gradient, context_rows)
    exact[3, 3] = np.nan
    assert measure_excess(chunks, exact, 4, is_gradient, context_rows)[3] == np.inf


def test_malformed_chunks_are_rejected():
    (chunk,) = encode_rows(create_gaussian()[:32], 4, False)
    malformed_chunks = [chunk[:size] for size in (0, 1, 80, 107, 200, len(chunk) - 1)]
    malformed_chunks += [chunk + b"\0", chunk * 10, b"\xff" * 4 + chunk[4:]]
    changes = ((EXPONENT_OFFSET, 200), (EXPONENT_OFFSET, 0), (MODELS_OFFSET, 34), (REFERENCES_OFFSET + 5, 0xE5))
    for malformed in malformed_chunks + [replace_byte(chunk, offset, value) for offset, value in changes]:
        with pytest.raises(ProtocolError, match="invalid header"):
            decode_rows([malformed], 256)


@BOTH_FORMATS
@BOTH_DIRECTIONS
def test_corrupted_chunks_are_rejected_or_decode_to_finite_values(is_gradient, context_rows):
    generator, exact, outcomes = np.random.default_rng(0), create_gaussian(48)[:32], set()
    (chunk,) = encode_rows(exact, 5, is_gradient, context_rows)
    for _ in range(3000):
        corrupted = np.frombuffer(chunk, np.uint8).copy()
        corrupted[generator.integers(generator.choice([110, len(chunk)]), size=3)] = generator.integers(256, size=3)
        try:
            outcomes.add(np.isfinite(decode_rows([corrupted.tobytes()], 48, context_rows)).all())
            outcomes.add(not np.isnan(measure_excess([corrupted.tobytes()], exact, 5, is_gradient, context_rows)).any())
        except ProtocolError:
            outcomes.add("rejected")
    assert outcomes == {True, "rejected"}
