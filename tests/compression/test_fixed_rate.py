import numpy as np
import pytest
from blake3 import blake3

from swarmpipe.compression.fixed_rate import decode_rows, encode_rows, get_encoded_size, measure_excess
from swarmpipe.runtime.errors import ProtocolError
from tests.compression.tensors import create_gaussian, create_irregular, measure_snr

ALL_BITS = pytest.mark.parametrize("bits", range(3, 9))
SCALE_COUNT = 33  # a chunk starts with the bfloat16 scales of its center and its 32 rows
GAINS = slice(68, 100)


def transmit(values, bits):
    return decode_rows(encode_rows(values.reshape(-1, values.shape[-1]), bits), values.shape[-1], bits)


def replace_scales(chunk, change):
    scales = np.frombuffer(chunk, "<u2", SCALE_COUNT).copy()
    return change(scales).astype("<u2").tobytes() + chunk[2 * SCALE_COUNT :]


@ALL_BITS
def test_irregular_values_have_a_fixed_size_bounded_error_and_no_excess(bits):
    for seed in range(30):
        values = create_irregular(seed)
        chunks = encode_rows(values, bits)
        assert [len(chunk) for chunk in chunks] == [get_encoded_size(32, values.shape[1], bits)] * 2
        assert sum(map(len, chunks)) == get_encoded_size(*values.shape, bits)
        assert measure_snr(values, transmit(values, bits)) > 6 * bits - 6.5, f"{seed=}"
        assert not measure_excess(chunks, values, bits).any(), f"{seed=}"


@ALL_BITS
@pytest.mark.parametrize("width", [64, 256, 576, 5888])
def test_outlier_channel_and_massive_row_leave_the_other_rows_accurate(bits, width):
    values = create_gaussian(width)
    values[:, 5] *= 100
    values[0] *= 1000
    assert measure_snr(values[1:], transmit(values, bits)[1:]) > 6 * bits - 7


@ALL_BITS
def test_shared_mean_and_uneven_rows_lower_the_error(bits):
    values = create_gaussian()
    baseline = measure_snr(values, transmit(values, bits))
    for structured in (values + 3 * create_gaussian(seed=1)[0], values * np.tile(np.float32([[1], [0.1]]), (32, 1))):
        assert measure_snr(structured, transmit(structured, bits)) > baseline + 5


@ALL_BITS
def test_chunks_are_independent(bits):
    values = create_irregular(0)
    chunks = encode_rows(values, bits)
    assert encode_rows(values[32:], bits) == chunks[1:]
    decoded = decode_rows([memoryview(chunks[1])], values.shape[1], bits)
    np.testing.assert_array_equal(decoded, transmit(values, bits)[32:])


@pytest.mark.parametrize(("width", "expected"), [(256, "c98a7df4fa7d77fc"), (48, "1aa9cbc70daeccb6")])
def test_encoding_and_decoding_are_identical_on_every_machine(width, expected):
    integers = np.frombuffer(blake3(b"activations").digest(2 * 32 * width), "<i2").reshape(32, width)
    values = integers / np.arange(100, 900, 25, dtype=np.float32)[:, None]
    assert blake3(encode_rows(values, 5)[0] + transmit(values, 5).tobytes()).hexdigest(8) == expected


@pytest.mark.parametrize("value", [0, 1e-42])
def test_zero_and_subnormal_values_decode_to_zero(value):
    assert not transmit(np.full((32, 64), value, np.float32), 4).any()


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf, 1e20, 3e38])
def test_unrepresentable_value_is_rejected(value):
    values = create_gaussian()
    values[40, 3] = value
    with pytest.raises(FloatingPointError):
        encode_rows(values, 4)


@ALL_BITS
def test_excess_never_exceeds_a_small_multiple_of_the_true_error(bits):
    for seed in range(20):
        exact = create_gaussian(64, seed) + create_gaussian(64)[0]
        noise = 0.01 * create_gaussian(64, seed + 100)
        excess = measure_excess(encode_rows(exact + noise, bits), exact, bits)
        assert (excess < 1.5 * np.linalg.norm(noise, axis=1)).all(), f"{seed=}"


@ALL_BITS
def test_excess_exposes_scaling_and_one_corrupted_row(bits):
    exact = create_gaussian()
    norms = np.linalg.norm(exact, axis=1)
    assert np.mean(measure_excess(encode_rows(1.05 * exact, bits), exact, bits) / norms) > 0.01
    corrupted = exact.copy()
    corrupted[7] = exact[8]
    excess = measure_excess(encode_rows(corrupted, bits), exact, bits) / norms
    assert excess[7] > 1 and np.delete(excess, 7).max() < 0.1


@ALL_BITS
def test_inflated_scales_do_not_hide_error(bits):
    exact = create_gaussian()
    for octave_count in (1, 4, 20):
        chunks = [
            replace_scales(chunk, lambda scales, shift=128 * octave_count: scales + shift)
            for chunk in encode_rows(exact, bits)
        ]
        error = np.linalg.norm(decode_rows(chunks, 256, bits) - exact, axis=1)
        assert (measure_excess(chunks, exact, bits) > 0.5 * error).all()


@ALL_BITS
def test_false_gains_are_exposed(bits):
    exact = create_gaussian()[:32]
    (chunk,) = encode_rows(exact, bits)
    forged = [chunk[: GAINS.start] + b"\x7f" * 32 + chunk[GAINS.stop :]]
    change = np.linalg.norm(decode_rows(forged, 256, bits) - transmit(exact, bits), axis=1)
    np.testing.assert_allclose(measure_excess(forged, exact, bits), change, rtol=0.05)


def test_errors_of_a_recurring_row_average_out():
    """A fixed rotation or a missing gain leaves a bias, which the outer optimizer amplifies."""
    values = np.random.default_rng(0).standard_normal((2000, 32, 64), np.float32)
    values[:, 9] = row = 0.3 * create_gaussian(64)[0]
    errors = transmit(values, 3)[9::32] - row
    assert np.linalg.norm(errors.mean(0)) < 0.06 * np.linalg.norm(errors, axis=1).mean()


def test_excess_of_a_non_finite_replay_is_infinite():
    exact = create_gaussian()
    chunks = encode_rows(exact, 4)
    exact[3, 3] = np.nan
    assert measure_excess(chunks, exact, 4)[3] == np.inf


@ALL_BITS
def test_arbitrary_bytes_are_rejected_or_decode_to_finite_values(bits):
    generator, exact = np.random.default_rng(bits), create_gaussian(48)[:32]
    for _ in range(200):
        chunk = generator.bytes(get_encoded_size(32, 48, bits))
        with pytest.raises(ProtocolError, match="scale"):
            decode_rows([chunk], 48, bits)
        modulus = generator.choice([1, 2, 300, 0x5381])  # 0x5380 is the largest valid scale
        valid = replace_scales(chunk, lambda scales, modulus=modulus: scales % modulus)
        assert np.isfinite(decode_rows([valid], 48, bits)).all()
        assert (measure_excess([valid], exact, bits) > 1).all()


def test_wrong_sizes_are_rejected():
    exact = create_gaussian()
    first, second = encode_rows(exact, 4)
    for chunks in ([], [b""], [first + second], [first[:-1], first[-1:] + second]):
        with pytest.raises(ProtocolError, match="sizes="):
            decode_rows(chunks, 256, 4)
