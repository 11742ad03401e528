import numpy as np
import pytest
from blake3 import blake3

from swarmpipe.compression.tiles import Term, add_tile, decode_tile, encode_tile, get_tile_size, sum_tiles
from swarmpipe.runtime.errors import ProtocolError

pytestmark = pytest.mark.parametrize("bits", [0.5, 1, 2, 4, 8])
MAX_GAUSSIAN_ERRORS = {0.5: 1.26, 1: 0.77, 2: 0.38, 4: 0.115, 8: 0.008}
DIGESTS = {
    0.5: "7658facb245a5403",
    1: "ec76da89fbd52660",
    2: "617d5eb7826ea807",
    4: "968b6d2ab37962ba",
    8: "cf50d332077410e0",
}


def create_values(seed):
    """Return heavy-tailed rows of a random shape whose scales span 35 orders of magnitude."""
    generator = np.random.default_rng(seed)
    shape = (generator.integers(1, 20), 16 * generator.integers(1, 50))
    return (generator.standard_t(3, shape) * 10 ** generator.uniform(-25, 10, (shape[0], 1))).astype(np.float32)


def decode_reference(payload, row_count, column_count, bits):
    packed = np.frombuffer(payload, np.uint8, offset=4 * row_count).reshape(row_count, 1, -1)
    if bits == 0.5:
        codes = np.repeat(np.concatenate([packed & 15, packed >> 4], 1), 8, 1)
        levels = np.where(codes & 8, 1, -1) * (codes & 7 == np.arange(16)[:, None] % 8)
    else:
        levels = ((packed >> np.arange(0, 8, bits)[:, None]) & (2**bits - 1)) - (2**bits - 1) / 2
    return (
        levels.reshape(row_count, column_count).astype(np.float32) * np.frombuffer(payload, "<f4", row_count)[:, None]
    )


def test_encoding_preserves_each_row_projection(bits):
    for seed in range(40):
        values = create_values(seed)
        payload = encode_tile(values, bits)
        assert len(payload) == get_tile_size(*values.shape, bits)
        exact, decoded = values.astype(np.float64), decode_tile(payload, *values.shape, bits)
        np.testing.assert_allclose((exact * decoded).sum(1), (exact * exact).sum(1), rtol=1e-5, err_msg=f"{seed=}")


def test_gaussian_error_is_near_the_optimum(bits):
    values = np.random.default_rng(0).standard_normal((64, 256), np.float32)
    assert (decode_tile(encode_tile(values, bits), 64, 256, bits) - values).std() < MAX_GAUSSIAN_ERRORS[bits]


def test_decoding_and_addition_equal_exactly_rounded_arithmetic(bits):
    for seed in range(40):
        values = create_values(seed)
        payload = encode_tile(values, bits)
        unaligned = memoryview(b"x" + payload)[1:]
        decoded = decode_reference(payload, *values.shape, bits)
        np.testing.assert_array_equal(decode_tile(unaligned, *values.shape, bits), decoded, f"{seed=}")
        expected = values + decoded * np.float32(-0.37)
        add_tile(values, unaligned, bits, -0.37)
        np.testing.assert_array_equal(values, expected, f"{seed=}")


def test_encoding_is_identical_on_every_machine(bits):
    values = np.frombuffer(blake3(b"tile").digest(2 * 8 * 176), "<i2").reshape(8, 176) / np.float32(777)
    assert blake3(encode_tile(values, bits)).hexdigest(8) == DIGESTS[bits]


@pytest.mark.parametrize("value", [0, 1e-42])
def test_zero_and_subnormal_rows_decode_to_zero(bits, value):
    assert not decode_tile(encode_tile(np.full((2, 16), value, np.float32), bits), 2, 16, bits).any()


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf, 3e38])
def test_unrepresentable_value_is_rejected(bits, value):
    values = np.ones((3, 32), np.float32)
    values[1, 17] = value
    with pytest.raises(FloatingPointError):
        encode_tile(values, bits)


def test_arbitrary_bytes_are_rejected_without_effect_or_decode_to_finite_values(bits):
    generator, accepted_count = np.random.default_rng(int(bits)), 0
    for _ in range(500):
        payload = generator.bytes(get_tile_size(2, 48, bits))
        target = np.zeros((2, 48), np.float32)
        try:
            add_tile(target, payload, bits, 1.0)
            accepted_count += 1
        except ProtocolError:
            assert not target.any()
        assert np.isfinite(target).all()
    assert 0 < accepted_count < 500


def test_wrong_size_is_rejected(bits):
    size = get_tile_size(2, 48, bits)
    for wrong_size in (0, size - 1, size + 1):
        with pytest.raises(ProtocolError, match=f"size={wrong_size}"):
            decode_tile(bytes(wrong_size), 2, 48, bits)


def test_fused_sum_has_the_bits_of_separate_operations(bits):
    base, *arrays = np.random.default_rng(0).standard_normal((4, 5, 208), np.float32)
    terms = [Term(encode_tile(values, bits), -0.3 * index - 0.1, 0.99) for index, values in enumerate(arrays)]
    expected = base.copy()
    for term in terms:
        add_tile(expected, term.payload, bits, term.factor)
        expected *= np.float32(term.decay)
    assert sum_tiles(base.shape, base, terms, bits).tobytes() == expected.tobytes()
    for payload in (terms[0].payload[:-1], np.float32("nan").tobytes() + terms[0].payload[4:]):
        with pytest.raises(ProtocolError):
            sum_tiles(base.shape, None, [*terms, Term(payload, 1.0)], bits)
