import dataclasses

import msgspec
import numpy as np
import pytest
from blake3 import blake3

from swarmpipe.compression.factors import decode_factor, encode_factor, find_principal_axes
from swarmpipe.compression.norms import measure_rms
from swarmpipe.compression.tiles import INVALID_SCALE_MESSAGE, encode_tile, get_tile_size
from swarmpipe.config.defaults import create_config
from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import create_layout
from swarmpipe.operations.upgrade.run_keys import migrate_values
from swarmpipe.optimization.contribution_format import (
    BIT_RATIOS,
    distribute_bits,
    find_bit_ratio,
    get_code_size,
    get_contribution_size,
    get_mean_bit_ratio,
    get_size_ratio,
    get_tile_contribution_size,
    parse_contribution,
    validate_contribution_payload,
)
from swarmpipe.optimization.contributions import (
    decode_contribution,
    encode_contribution,
    quantize_contribution,
)
from swarmpipe.optimization.local import sum_updates
from swarmpipe.optimization.outer import sum_contributions
from swarmpipe.runtime.errors import ProtocolError, UserError

SETTINGS = {"model": "tiny", "stage_count": 2, "contribution_bits": 1, "whiten_contributions": True}


def create_matrix(row_count, column_count, exponent):
    """Return a matrix whose singular value i is about i ** -exponent."""
    generator = np.random.default_rng(0)
    basis = (
        np.linalg.qr(generator.standard_normal((row_count, row_count)))[0] * np.arange(1.0, row_count + 1) ** -exponent
    )
    return (basis @ generator.standard_normal((row_count, column_count))).astype(np.float32)


def transmit_contribution(values, bits):
    config = create_config({**SETTINGS, "contribution_bits": bits})
    tile = dataclasses.replace(create_layout(config, 1).tiles[0], row_count=len(values), column_count=values.shape[1])
    return decode_contribution(config, tile, quantize_contribution(config, tile, values)).astype(np.float64)


@pytest.mark.parametrize("shape", [(1, 16), (7, 16), (64, 176), (176, 64), (128, 1024)])
@pytest.mark.parametrize("exponent", [0, 1, 30])
@pytest.mark.parametrize("scale", [0, 1e-12, 1, 1e15])
def test_eight_bits_restore_a_contribution_of_any_rank_and_scale(shape, exponent, scale):
    values = create_matrix(*shape, exponent)
    restored = transmit_contribution(values * np.float32(scale), 8)
    assert np.linalg.norm(restored - scale * values.astype(np.float64)) <= 0.02 * scale * np.linalg.norm(values)


@pytest.mark.parametrize("shape", [(16, 176), (128, 2048)])
@pytest.mark.parametrize("exponent", [0, 1])
def test_noise_of_two_bits_follows_the_geometric_mean_of_the_spectrum(shape, exponent):
    """The rate-distortion bound is 1 / 16 of that mean. Uniform levels give 0.13 of the arithmetic mean."""
    values = create_matrix(*shape, exponent)
    geometric_mean = np.exp(np.log(np.linalg.eigvalsh(values @ values.T / shape[1])).mean())
    assert np.square(transmit_contribution(values, 2) - values).mean() < (0.15 if exponent else 0.1) * geometric_mean


def test_outlier_in_a_contribution_is_not_clipped():
    values = create_matrix(4, 16384, 0)
    values[0, 0] = 100
    assert transmit_contribution(values, 2)[0, 0] > 85


@pytest.mark.parametrize("value", [np.nan, np.inf, 1e25])
def test_contribution_outside_the_range_of_the_format_raises(value):
    values = create_matrix(16, 64, 0)
    values[3, 5] = value
    with pytest.raises(FloatingPointError):
        transmit_contribution(values, 2)


@pytest.mark.parametrize("scale", [0, 1e-20, 1e-8, 127])
def test_axes_of_any_factor_are_orthonormal(scale):
    axes = find_principal_axes(np.triu(np.sign(create_matrix(37, 37, 0))) * np.float32(scale))
    np.testing.assert_allclose(axes @ axes.T, np.eye(37), atol=1e-4)


def test_factor_equals_the_cholesky_decomposition():
    values = create_matrix(48, 200, 0.5)
    gram = values @ values.T / 200
    expected = np.linalg.cholesky(gram.astype(np.float64)).T
    errors = np.abs(decode_factor(encode_factor(gram), 48) - expected).max(1)
    assert (errors <= 0.51 / 127 * np.abs(expected).max(1)).all()
    with pytest.raises(FloatingPointError):
        encode_factor(np.float32([[1, 2], [2, 1]]))


def test_malformed_contribution_is_rejected_and_an_extreme_one_is_clipped():
    config = create_config(SETTINGS)
    tile = next(tile for tile in create_layout(config, 1).tiles if tile.kind == "block")
    payload = encode_contribution(
        config, tile, [encode_tile(create_matrix(64, 64, 1), config.optimizer.update_bits)], [1]
    )
    code_size = get_code_size(config, tile)
    malformed = [b"", payload[:code_size], payload[:-1], payload + b"0"]
    malformed += [payload[:code_size] + np.float32(x).tobytes() + payload[code_size + 4 :] for x in (np.nan, -2, 1e30)]
    for item in malformed:
        with pytest.raises(ProtocolError):
            parse_contribution(config, tile, item)
    for scale in (1e10, 2.0**60):
        codes = np.full(64, scale, "<f4").tobytes().ljust(code_size, b"\xff")
        extreme = (codes + np.ones(64, "<f4").tobytes()).ljust(len(payload), b"\x7f")
        assert measure_rms(sum_contributions(config, tile, [(extreme, [1])])[0]) <= 1.51
    for index in range(40):
        scales = (np.ones(64, "<f4").view("<u4") + np.arange(64, dtype="<u4") * index % 256).tobytes()
        random_codes = scales + blake3(bytes([index])).digest(code_size - len(scales)) + payload[code_size:]
        assert measure_rms(sum_contributions(config, tile, [(random_codes, [1])])[0]) <= 1.51


def test_one_bit_keeps_the_weak_directions_only_after_whitening():
    values = create_matrix(64, 64, 1)
    left, _, right = np.linalg.svd(values)
    cosines = {}
    for is_whitened in (False, True):
        config = create_config({**SETTINGS, "whiten_contributions": is_whitened, "update_bits": 8})
        tile = next(tile for tile in create_layout(config, 1).tiles if tile.kind == "block")
        payload = encode_contribution(config, tile, [encode_tile(values, 8)], [1])
        weak = left[:, 16:48].T @ decode_contribution(config, tile, payload) @ right[16:48].T
        cosines[is_whitened] = np.trace(weak) / np.linalg.norm(weak) / np.sqrt(len(weak))
    assert cosines[False] < 0.45 and cosines[True] > 0.7


def test_contributions_are_identical_on_every_machine_and_have_the_planned_size():
    layout = create_layout(create_config(SETTINGS), 1)
    contributions = []
    for tile in layout.tiles:
        integers = np.frombuffer(blake3(b"update").digest(tile.size), np.int8).reshape(tile.row_count, -1).cumsum(0)
        payload = encode_tile(integers.astype(np.float32), layout.config.optimizer.update_bits)
        contributions.append(encode_contribution(layout.config, tile, [payload, payload], [1, 3]))
        shape = (tile.row_count, tile.column_count)
        is_wide_block = tile.kind == "block" and tile.row_count <= tile.column_count
        expected_size = get_tile_size(*shape, 1) + 16 if is_wide_block else get_tile_size(*shape, 4)
        assert get_code_size(layout.config, tile) == expected_size
    assert sum(map(len, contributions)) == get_contribution_size(layout)
    assert blake3(b"".join(contributions)).hexdigest(8) == "b825e35c6701cbbe"


def test_run_stored_without_the_key_keeps_its_contributions_and_encoding():
    stored = create_config({**SETTINGS, "published_bits": 1}).get_values()
    del stored["whiten_contributions"]
    config = RunConfig(migrate_values(stored))
    assert msgspec.json.encode(config.optimizer.published_bits) == b"1"
    for tile in create_layout(config, 1).tiles:
        payloads = [encode_tile(create_matrix(tile.row_count, tile.column_count, 1), config.optimizer.update_bits)]
        assert encode_contribution(config, tile, payloads, [2]) == encode_tile(
            sum_updates(config, tile, payloads, [2]), 1
        )


@pytest.mark.parametrize("bits", [0, 0.25, 3, 16, float("nan")])
def test_unsupported_published_bits_are_rejected(bits):
    with pytest.raises(UserError, match=f"published_bits={bits} must be"):
        create_config({**SETTINGS, "published_bits": bits})


@pytest.mark.parametrize("shape", [(1, 16), (16, 176), (176, 64), (128, 2048)])
@pytest.mark.parametrize("exponent", [0, 1, 30])
@pytest.mark.parametrize("scale", [0, 1, 1e15])
def test_each_halving_of_the_bits_shortens_a_contribution_whose_error_stays_below_its_norm(shape, exponent, scale):
    config = create_config({**SETTINGS, "contribution_bits": 2})
    tile = dataclasses.replace(create_layout(config, 1).tiles[0], row_count=shape[0], column_count=shape[1])
    values = create_matrix(*shape, exponent) * np.float32(scale)
    payloads = [quantize_contribution(config, tile, values, bit_ratio) for bit_ratio in BIT_RATIOS]
    assert [find_bit_ratio(config, tile, len(payload)) for payload in payloads] == list(BIT_RATIOS)
    errors = [np.linalg.norm(decode_contribution(config, tile, item) - values.astype(np.float64)) for item in payloads]
    max_ratio = 0.93 if shape[0] > 1 else 1.0001
    assert max(errors) <= max_ratio * np.linalg.norm(values.astype(np.float64))


@pytest.mark.parametrize("mean_bit_ratio", [1 / 8, 0.15, 0.3, 0.5, 0.99, 1])
def test_bits_of_the_tiles_of_20b_fill_the_requested_size(mean_bit_ratio):
    layout = create_layout(create_config({"model": "20b", "stage_count": 24}), 1)
    bit_ratios = distribute_bits(layout.tiles, mean_bit_ratio)
    assert set(bit_ratios.values()) <= set(BIT_RATIOS) and len(set(bit_ratios.values())) <= 2
    size = sum(get_tile_contribution_size(layout.config, tile, bit_ratios[tile.index]) for tile in layout.tiles)
    size_ratio = get_size_ratio(mean_bit_ratio)
    assert size_ratio - 0.02 < size / get_contribution_size(layout) <= size_ratio
    assert get_mean_bit_ratio(size_ratio) == pytest.approx(mean_bit_ratio)


@pytest.mark.parametrize("kind", ["block", "gain"])
def test_validation_accepts_exactly_the_contributions_that_parse(kind):
    config, generator = create_config(SETTINGS | {"norm_gains": True}), np.random.default_rng(0)
    tile = next(tile for tile in create_layout(config, 1).tiles if tile.kind == kind)
    values = generator.standard_normal((tile.row_count, tile.column_count), np.float32)
    payloads = []
    for bit_ratio in BIT_RATIOS:
        payload, code_size = (
            quantize_contribution(config, tile, values, bit_ratio),
            get_code_size(config, tile, bit_ratio),
        )
        payloads += [payload, payload[:-1], payload + b"0"]
        # These offsets are the first and the last scale and the first codes, of the rows and of any factor.
        for offset in (start + 4 * row for start in (0, code_size) for row in (0, tile.row_count - 1, tile.row_count)):
            for value in (np.nan, -np.inf, 2.0**61, 2.0**60, -2, 1):
                payloads.append(payload[:offset] + np.float32(value).tobytes() + payload[offset + 4 :])

    def list_errors(function):
        for payload in payloads:
            try:
                function(config, tile, payload)
                yield ""
            except ProtocolError as error:
                yield str(error)

    expected_errors = list(list_errors(parse_contribution))
    assert {"", INVALID_SCALE_MESSAGE} < set(expected_errors)
    assert list(list_errors(validate_contribution_payload)) == expected_errors
